# A clock that is put back by two minutes stops a campaign that has moved west

**Found by** an independent tester, which was a model, with `money_clock_step_stops_moved_campaign`. It is a cost of [the fix for zone moves](bug-zone-move-after-leap-bills-two-budgets.md).

**How it showed.** At 03:00 UTC a campaign moved from UTC to Los Angeles, and the ledger's clock was then put back by 120 s. The campaign went back a date, and got no money with $0.01 of $1,000 spent. By the code that lasts until midnight in its new zone.
The funnel blames money that was bid under another date, which is untrue here.

**Cause.** When the wall time goes back, the books choose the date by the edited zone, which is not yet in force. b6e10370 does that too, and then bids a second budget on the earlier date. Now that date gets nothing.

**Not fixed, and no code was tried.** Giving it what the real day has left would bill twice, as the real day does not count that money when it resumes. The right fix is to stay on the date, which changes how stored entries replay and so needs a new field.
We kept the stop, since the older bug was an overspend.

**Test.** `MovedDayTest.aClockThatIsPutBackWithinItsDateStillStopsACampaignThatMovedWest` is expected to fail.
