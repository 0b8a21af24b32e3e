# A win that came before its horizon got 410 for having waited

**Found by** an independent tester, which was a model, with `record_backlog_refuses_win_before_horizon`. Wins came 0.5 s before their horizon, behind 80,000 others, at a ledger whose syncs took 0.4 s. Of 400, 171 to 197 got 410 and were charged to nobody. A win that waited longer went to the spool and was recorded, so the shorter wait had the worse end.

**Cause.** The books judged a win's age when they applied it. Every batch says under which stamp its bidder took it, but the books looked at that only if the batch came from a spool. The same test decided whether a win of a day that had become final was refused.

**Fix.** From `TAKEN_IN_TIME`, that stamp counts for every win that has one. Both refusals went through the one test, so both are mended. A bidder that has heard no stamp yet writes zero, and its wins are still judged when they are applied, or else a starting bidder would put a win of any age on record.

**Why the simulator missed it.** It saw such refusals, and excused them as first attempts that the spool would supersede. That is true only if the receipt comes after the bidder has given up. The excuse is gone, and a refusal of any win that a bidder took before the horizon is now a violation. Seed 39 under `CUT_PAST_HORIZON` breaks that without the rule.

**Tests.** `PastHorizonTest.aWinThatWaitedInMemoryIsJudgedByWhenItsBidderTookIt` failed first, with an open day and with a final one. `RefusedNoticesTest.aRefusalStopsCountingWhenTheSpoolBringsItsWin` had used the bug to get its first refusal, and now sends two late retries.

`LateBillingTest` sent a win as soon as its money had lapsed, and expected 410. Under its horizon of 5 s, which is below the least that the books keep, that is up to 7 s before a taken win is too old. It now waits for that, and still sends the win once. A second reader, which was a model, judged that **not as strict**: the manual promised 410 past the horizon, and named neither the floor nor the slack, which had held only for spooled wins. The manual now states both. `HorizonEdgeTest` now has both sides of that limit, to the millisecond.

**A bug of the fix.** The promise check then saw a win get 204 at twice its horizon. Its bidder had been cut off for 37 s and took it just as the link healed, so the stamp was that old. A stamp now dates an unspooled win only if it is under 15 s old when the win is applied, which is twice the longest wait in memory. `PastHorizonTest.theStaleStampOfABidderThatWasCutOffMakesNoLateWinTimely` has the case. So the simulator again excuses the refusal of a first attempt, but only of one that is over 10 s old, and whose win is spooled. The rule's mutant rested on such an attempt, so it went. That fix had [a bug of its own](bug-stale-stamp-refuses-timely-win.md), whose fix replaced this rule and brought the mutant back.

**Cost.** The rule waits for format 10. A bidder's stamp lags by its link, so the horizon is later by that much, which was already so for spooled wins. No message grows.
