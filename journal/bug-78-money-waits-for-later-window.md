# A dead bidder's money waited for a window that was raised later

An independent tester, which was a model, showed it with `record_money_waits_for_raised_window`: $0.514 was still held after 116 s, and was due in 50.

## Cause

A report has one stamp, the newest of all its used money. A broker reports a dead bidder's money 10 s later, beside the bids of the living, which by then have the longer window's stamps.
The bids of the last moments before a raise shared reports with later ones in the same way. That matters even if they win: they are resolved in the old window and counted in the new, so as much of the dead bidder's money waits.

## Fix

From format 6 a report gives its forfeited money a stamp of its own. The books already keep that running total, so no account grew. A broker puts bids that reach it after their window was changed in the same total. A bidder that hears of a change reports all that it has used before it takes the new permit.

`NeedlessHoldsTest` has five bidders go on through the raise, and fails on every seed without the stamp.

## Yesterday's share

Another tester, also a model, found a relative. After a shortening, a day's share of the money that crossed midnight waited for the oldest open period, and so for a window that its campaign never had. It now goes when its own last period closes, but for what its accounts have in older periods that are still open. `WindowChangeTest` has the case.

## Cost

The pacer does not count forfeited money as bids, so it misses up to a second of them at each change of the window.

## Left open

If the report that is sent at the change is lost, or can't hold all the accounts, its repeat may carry later bids. That money waits for the longer window. Running totals for each window would end that, at the price of another column in every account at all three levels.
