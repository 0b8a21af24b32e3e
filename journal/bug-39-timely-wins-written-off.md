# Timely wins were written off when their bidder was down

An independent tester, which was a model, showed it with `record_timely_win_written_off`. Wins went to a bidder's disk while its broker was down, the bidder was killed, and it came back 45 s later. All 20 were written off.

## Cause

Claims stood for 30 s, where promise 4 lets a lost node's money wait for 40 s and the win window. And claims go through a broker, so a dead or silent broker passes none on. That is also the case of two silences, in which claims had 14 s to cross two links.

## Fix

From format 6:

- Claims stand until the window and 35 s after their bidder was last heard. They then have to count all its waiting wins, since each of those comes due meanwhile.
- While a broker has been silent for 3 to 10 s, and for 5 s after it is heard again, none of its lease's money lapses.
- If the lease expires, the money of its last period waits until the window and 35 s after its last renewal, or after the campaign's cut if that came first.
- Ledger time stands still in an election, and real time does not. So a step says when time was dropped, and the 35 s are then 25, which is no later than money came back before. That leaves the promise 5 s of slack without an election, and 15 s with one.

`OverdueWinsTest` has the three cases, which failed first, and one with eight elections. `ClaimsTest` has the limits.

## What failed

- **Keeping all of an expired lease's money** until promise 4's limit. A second tester, also a model, showed that a campaign which lives on what its lost bids free then made no bid for a whole window after one broker's crash. A dead bidder's money also waited a second time.
- **Claiming every overdue win at once.** Any backlog of a second then puts claims in the log, and they keep as much of older lost bids' money. So claims still begin only when some win is nearly due.
- We blamed those claims for a `STARVED` seed that committed 75% of capacity, and a commit message says so. Removing them changed nothing: a ledger that was younger than its window took its first periods for nearly due. With that mended the seed has no claims, and commits 87%.

## Cost

A lost bidder's claimed money is held for the window and 35 s, where the docs promised 37 s. A crashed broker's last bids and unspent money come back 10 to 20 s later than they did, and its other lapses pause for 7 s. Young wins in a claim keep as much again of their account's lost bids.

## What can't be fixed

A bidder that stays down for longer than promise 4 allows has its wins' money spent again. So does one that dies before any claim of it got through, unless the bids were its dead broker's last. The ledger can't tell those wins from lost bids, which must free their money after about 20 s.
`record_timely_win_written_off` starts its bidder about 4 s before the limit, so it fails where a bidder needs longer to start.
