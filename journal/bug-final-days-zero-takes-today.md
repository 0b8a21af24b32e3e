# Zero prices for a final day's unpriced wins took the next day's budget

**Found by** an independent tester, which was a model, with `core_final_days_zero_takes_todays_budget`. Ten wins without a price used up their day. Once it was final, their notices came again with a price of zero. The new day, which had had no bid, then counted all ten bids against its own budget, and bought nothing more.

**Cause.** A zero turns an unpriced win's charge into doubt. The credit went back to the final day, and the doubt went on the line that showed the correction. It is the other half of [the doubt that was never given back](bug-corrected-zero-keeps-total-budget.md).

**Fix.** From `RELEASED_DOUBTS`, a correction's new doubt counts against the total budgets, and against the current day only for what the same correction gives that day back. That part must stay: an exchange that always sends no price after the day is final, and then a zero, would otherwise count against no day at all.

**Rejected.** Counting the doubt against what its final day left. Nothing is granted on a final day, so it would only keep that day from paying the true price, and the books would have to remember where each win's doubt lies.

**Test.** `FinalDaysTest.aZeroForAFinalDaysWinTakesNoMoreOfTodayThanItGivesBack` failed first.

**Cost.** None beyond the format.
