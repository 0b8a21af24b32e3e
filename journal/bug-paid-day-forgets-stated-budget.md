# A day that is paid in full forgets its order's stated budget

Found by an independent tester, a model. State: Open. It is a gap in ee112674, and b3ad4fd6 fails too.

**Promise.** R27 and R31. docs/ledger.md: the listed days under a group's stated budget keep the figure until they are final.

**How it showed.** In `ops_paid_day_forgets_stated_budget`, an operator states an order's lost budget of $10, and all $8 of write-offs are charged. Twelve more wins arrive. The listing names only the campaign's budget as their limit. Once that is stated, the order's day is charged $20. If some write-offs had been left the first time, it is charged $10.

**Cause.** `Day.sumLateWriteOffs` drops a day's `Unsettled` when nothing is written off any more, and `groupsStated` goes with it.

**Relatives.** The same holds for a stated `total_budget`, and for later wins of another member, on three shards.

**Suggested fix.** Keep a paid day's `Unsettled`, as closed, while it has statements of groups.
