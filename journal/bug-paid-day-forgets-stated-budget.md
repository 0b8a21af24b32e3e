# A day that is paid in full forgets its order's stated budget

Found by an independent tester, a model. State: Fixed. It was a gap in ee112674, and b3ad4fd6 fails too.

**Promise.** R27 and R31. docs/ledger.md: the listed days under a group's stated budget keep the figure until they are final.

**How it showed.** In `ops_paid_day_forgets_stated_budget`, an operator states an order's lost budget of $10, and all $8 of write-offs are charged. Twelve more wins arrive. The listing names only the campaign's budget as their limit. Once that is stated, the order's day is charged $20. If some write-offs had been left the first time, it is charged $10.

**Cause.** `Day.sumLateWriteOffs` dropped a day's `Unsettled` when nothing was written off any more, and `groupsStated` went with it.

**Relatives.** The same holds for a stated `total_budget`, and for later wins of another member, on three shards.

**Fix.** A paid day keeps its groups' figures, as a closed day, until it is final. `ledger settle` recalls them, and does not list that day.

**Tests.** `GroupSettlementTest.aDayThatIsPaidInFullKeepsItsGroupsStatement`, which fails without the fix, for both kinds of budget on two shards, and the script.

**Cost.** No new field. A later, higher statement does not reach a paid day on a shard with nothing to settle, so it must be stated each time until that day is final.
