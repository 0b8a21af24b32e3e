# Claims kept money that no waiting win needed

Simulator seeds 830170331864 and 830170890207 found it, and an independent tester, which was a model, showed it with `record_claims_keep_other_money`: $0.202 was held for a waiting win of $0.001.

## Cause

Claims list up to 1,000 accounts, or as few as 8 while the ledger is behind. The rest were one bitmap of campaigns and one amount, which held under every lease and generation. And once any account was left out no bid was named, so the leader could not leave out repeats of charged wins.

## Fix

From format 6 the rest are grouped by lease, generation and power of two, so a bound is under twice its wins. If that takes too much room, there is a group for each lease. Half of the listed accounts are now the smallest, and their bids are named first, in any format.

The seeds had come to pass by chance, so `NeedlessHoldsTest` builds the cause itself, and failed first. `ClaimSummaryTest` has the claims of eight accounts.

## What failed

Naming eight times as many bids in short claims took `STARVED` seed 9 from 91% of capacity to 83%. Exact amounts for all accounts take about five times the bytes of a group, and [had failed before](send-windows.md).

## Cost

A backlog over 40,000 campaigns takes under 70 kB to claim, where it took under 20. While it had claims to log, `STARVED` seed 7 committed 89% of capacity with groups and 92% without.

## Young wins

[Claims that outlast a window](bug-39-timely-wins-written-off.md) have to count the wins that are still in theirs. A tester, also a model, showed with `young_claims_keep_lost_bids` that those kept as much of their account's older lost bids.

Each listed amount is now split by its bids' periods, and a part keeps nothing until its own period has closed. The parts may fill half of the list, and beyond that neighbours are joined under the older stamp.
The leader takes a win that is on record off its own part. Taken off the account's sum, a young one would have left an old one's money unclaimed.
`YoungClaimsTest` has the cases, and the script now finds $59.00 held for waiting wins of $59.00. A message with more parts goes less often, by up to 1 s, or 2 s while the ledger is behind.

## Left open

A message of bounded size can't be exact about a backlog of any size. An unlisted account keeps up to twice its wins, or its lease's bound. Past 65,536 accounts the old bitmap is used. A repeat that is not named keeps one bid's money. An account and the money kept for its correctable wins each honour the whole claim.
A win that is still in its window keeps as much of its account's lost bids if it is in a group, shares a part with an older one, is known only by its file's sums, or while periods of two windows are open. `ClaimSummaryTest` shows the bounds, as a test that is expected to fail.
