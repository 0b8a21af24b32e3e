# One wrong clock made a group's spend line final, and it then changed

**Found by** an independent tester, which was a model, with `money_final_group_changes`.

**Cause.** A group is final once its date is over everywhere, and that was judged by the clock of the node that was asked.

**Fix.** It is judged by the earliest of the shards' agreed wall times, read before the days are.

**Test.** `FinanceTest.aGroupIsFinalByTheLedgersTimeAndNotByThisNodesClock`, which failed first.

**Cost.** None.
