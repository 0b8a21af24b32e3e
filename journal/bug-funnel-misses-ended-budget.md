# The funnel misses the budget of a date that a group has come back to

State: Fixed.

Found by an independent tester, a model. It came with 01a8809b, since b3ad4fd6 lets the member bid. No money is misplaced.

**Promise.** G25: a funnel names a group that is in its way, and `binding_budget` gives what is left.

**How it showed.** In `admin_funnel_misses_ended_budget`, an order in Tokyo spends its $1. After midnight it moves to Los Angeles with $50, and so comes back to the date that it ended. A new member rightly makes no bid. But its funnel has no problem, and shows $49 left of the order's budget.

**Cause.** `BudgetLeft` takes a group's daily budget from its settings, and not from `GroupBook.budgetNanoUsd` for the member's date.

**Relatives.** If the move removes the daily budget, the funnel names only the campaign's own, as unspent.

**Fix.** `BudgetLeft` takes the lesser of the setting and the first shard's budget for the member's date.

**Test.** The script, which failed first.

**Cost.** One more read of the books for each group in a funnel.
