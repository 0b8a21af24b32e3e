# A zero that was corrected after its day was final kept its whole bid out of the total budget

**Found by** an independent tester, which was a model, with `money_corrected_zero_keeps_total_budget`. Ten wins stated zero, and their true prices came the next day. The ten whole bids still counted against a total budget of twenty, so the campaign stopped at 55% of it, with nothing held or written off to explain that.

**Cause.** A correction of a final day's win must not relieve the line that shows it, so the books dropped any fall of its doubt. But the final day's doubt also lives on in the total budget and in its groups' sums, and nothing took it out. A write-off that a lower price shrank stayed there in the same way.

**Fix.** From `RELEASED_DOUBTS`, such a correction gives what it takes off a doubt or a write-off back to the total budgets. If the win had counted on its own day, it also goes back to what that day left, for the campaign and its groups. No line changes.

**Tests.** `FinalDaysTest.whatACorrectionTakesOffADoubtOrAWriteOffGoesBackToTheTotalBudgets` failed first for a doubt, for one whose day is in the history, and for a write-off. The simulator's model had copied the mistake. It now allows these grants and no more.

**Cost.** The rule waits for format 10. Money that earlier corrections stranded is not given back, and a raise of the total budget makes up for it.
