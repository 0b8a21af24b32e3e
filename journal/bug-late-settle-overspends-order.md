# `ledger settle` with no file overspends an order's day that is over a week old

**Found by** an independent tester, a model.

**The promise.** An order's daily budget is never overspent on any number of shards, and `ledger settle` keeps within it (`docs/orders.md`). The operator has `win_retention`, 35 days, in which to settle (`docs/ledger.md`).

**How it showed.** `ops_late_settle_overspends_order.py` repeats it. An order has $20 a day, and a member in each of two shards. A restore lost its raise. One member was charged $15, and the other $5 with $15 written off. `ledger settle` rightly charged no more. Nine days later the same command, with no file and no edit, charged the day $35. After three days it left $20.

**Cause.** The first member's day becomes final, and its bill then stands only in `GroupBook.finalBillByDay`. `afterChange` drops that after `KEPT_DAYS`, which is 7, unless a member in the same shard still has the day open. `GroupSettlement.leftBeside` then reads zero from that shard, and gives the other the whole budget.

**Relatives.** These are from the code. `addFinalBill` keeps nothing for a day that had no daily budget, so a figure that is stated for such a day leaves out the members that are final. A false date over a week ahead drops the same bills, so after `confirm-time --back` a new member may spend that day's budget again.

**Fix.** `GroupSettlement` sums the members' own lines for the day, from the history if need be, and takes the larger of that and the group's figure. A shard's ceiling is what its own book shows plus what is really left, so the books need not know what they forgot. Keeping final bills for longer would not have helped a ledger that has already dropped them.

**Tests.** `GroupSettlementTest.aFinalMembersBillCountsHoweverOld` failed first at 9 and 100 days.

**Cost.** The command reads a line for each member and unsettled day. Once those lines have expired, after 92 days, it charges nothing under a group's daily budget. The false date among the relatives is not changed, and was not tried.
