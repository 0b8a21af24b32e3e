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

## A report that is lost

If the report that was sent at the change was lost, or had no room for an account, its repeat carried later bids too, and all of it waited for the longer window.

We had thought that this needed running totals for each window, at all three levels. But a holder may always report less than it has used. So it remembers each unacknowledged account's use at the change, and reports only that until a renewal with it is acknowledged (`OldWindowUse`). No message or format changed.
Sending the old use as forfeited money would not have been safe: the holder does not know how much of it the grantor has heard, and too much would have let new bids lapse early.

The test that was expected to fail played the holder by hand, so it could not show this fix. `NeedlessHoldsTest.norDoLostBidsWhoseReportsAreLostAtTheRaise` replaces it with real ones. Its three cases of bidders failed first; those of a broker passed before too.
The cost is that the first use under a new window is reported one round trip later.
