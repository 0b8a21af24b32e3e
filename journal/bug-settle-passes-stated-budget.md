# `ledger settle` passes the daily budget that is stated for an order

**Found by** an independent tester, a model.

**The promise.** Wins are charged as long as charged plus held money stays within the stated budget, and that holds for orders and advertisers too (`docs/ledger.md`).

**How it showed.** `ops_settle_passes_stated_budget.py` repeats it. On one shard, an order had no daily budget in the backup. One member was charged $15, and the other $1 with $19 written off. Two days later the operator stated $20 for the order's day, which was then charged $35. The same file on the day itself gave $20.

**Cause.** When a member's day moves to the history, `Membership.noteRemoval` takes it out of the group's sum. `GroupBook.addFinalBill` keeps its bill only if the group had a budget for that day. `GroupSettlement` and `RestoreWriteOffs.roomNanoUsd` then count only the members whose day is still open.

**Relatives.** [A day that is over a week old](bug-late-settle-overspends-order.md) loses its final bills too.

**Fix.** As for that day, the members' own lines are summed. A member's day could still become final while the command scans the win log, and so free room under the ceiling. So from format 8 a group keeps the final bills of days with no budget too. That race has no test.

**Tests.** Both cases of `GroupSettlementTest.andAgainstABudgetThatIsOnlyStated` failed first.

**Cost.** About eight more numbers for each group that spends.
