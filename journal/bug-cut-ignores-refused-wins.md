# A cut recalled nothing if refused wins had used the new budget

**Found by** an independent tester, which was a model, with `money_cut_ignores_refused_wins`.

**How it showed.** $60 of wins came past the horizon, and the budget was cut to $60. Bidding went on, to a bill of $92.

**Cause.** Grants count late write-offs and refused wins, but a cut compared the new budget only with charged and held money. So it left the bidders what they had been leased.

**Fix.** From format 8 a cut of a campaign or a group counts them too. A joining recalls its order when the number of overdrawn budgets rises. A write-off can now raise that number with no recall, which would have hidden a later joining. So a budget that is overdrawn without its write-offs counts twice.

**Test.** `GroupTest.aCutRecallsTheMoneyThatRefusedWinsHaveUsed`, for a campaign's and an order's daily and total budgets. All four failed first.

**Cost.** A few more recalls, of money that no grant would have given.
