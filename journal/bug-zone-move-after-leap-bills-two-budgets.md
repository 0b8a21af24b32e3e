# A zone move during or after a clock's leap bills two budgets in one real day

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** B2, R26, M31 ("a move west stretches that day on the same budget"), and docs/ledger.md: "the real day of their bids spends that much less". README's row "One real day bills two budgets" does not cover it: the broker's and bidder's clocks are right, no false date is final, and it is not near midnight.

**Trigger.** Two rare events on one day.

- West: the ledger's clock leaps 300 days at 03:00 UTC, the campaign spends its budget, the clock is put right, and `time_zone` goes from UTC to America/Los_Angeles.
- East (`--east`): at noon the campaign spends its budget, the clock leaps, and `time_zone` goes to Etc/GMT-14.

**Effect.** 100 more bids are made and won at once, after the 100 that the budget pays for. No single date's line is over its budget.

**Cause** (from reading). `RealDay.leftNanoUsd` (books/state/RealDay.java:23-24, and `noteUse` at 52) takes the real date and its start from `book.zone()`, which is the new zone from the moment of the edit.
West, the real day then starts after the false date's `lastRealMillis` and `lastStampMillis`, so that money is left out. East, the real date is tomorrow, which has no `Day`, and `leftByFinal` gives a whole budget.

**How often.** Two runs of two, for each form. **Control.** Without the move: 0 more bids.

**b6e10370.** It bills two budgets after the leap even without the move, so this is a gap in the fix and no regression.

**Script.** `money_zone_move_after_leap_bills_two_budgets.py [--east]`, 1 to 2 minutes.

**Fix.** None has been tried yet.
