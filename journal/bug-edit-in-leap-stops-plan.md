# A plan that began while the ledger's clocks were ahead stands still after they are put right

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** L19, R26 (wall clocks decide only when a day starts), M41.

**Trigger.** Most ledger clocks are ahead within the campaign's date (3 hours here). Meanwhile an `even` campaign is created, resumed or gets a budget that differs by over 1%. The clocks are put right.

**Effect.** It spends its lead (260 bids) and then makes no bid: 0 in 45 s, where an untouched campaign makes 26. The funnel says "pacing holds most of its matches back" and lists no problem.
By the code it lasts until the real time reaches that of the edit, so 3 hours, or until another edit restarts the plan. I watched 90 s.

**Cause** (from reading). `Day.replan` stores the false wall time (CampaignTable.java:155, 194, 309). `Calendar.goBack` (Calendar.java:98) replans only if the date changes.
`Throttle` (Throttle.java:72) then starts each mark at `max(wallMillis, openedMillis)`, in the future, and `plannedAt` is flat before that. `PlanMark.firstBidMillis` can be left in the future in the same way, which I did not run.

**How often.** Two runs of two, all three kinds of edit. **Control.** With the clock right: 26, 27, 27 and 27 bids.

**b6e10370.** The same.

**Script.** `money_edit_in_leap_stops_plan.py`, about 2.5 minutes.

**Fix.** When the pacer meets a plan that began later than the wall time, it logs `RestartPlan`, and the books start the plan again from now. `Calendar.goBack` would be the simpler place, but format 6's entries must replay as they did.
The tester's guess about the first bid was right: a campaign that only began to bid during the leap counted every bid as won, and spent a quarter of what its twin did at 20% won. The next mark now moves that time back.

**Test.** `PacingTest.aPlanThatBeganUnderClocksThatWereAheadGoesOnOnceTheyAreRight` failed first, in all four ways. Its first draft passed without the fix, since a leap is believed only after 30 s.

**Cost.** One new command, at format 6. A shard at format 5 keeps the fault until its upgrade.
