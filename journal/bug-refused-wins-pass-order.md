# Refused wins counted against no daily budget of their order

**Found by** an independent tester, which was a model, with `money_refused_wins_pass_order`.

**How it showed.** An order of $20 a day had spent its $20. Once that day was final, 20 more of its wins came, and got 410. The next day bid its whole $20, so two days were billed $60.

**Cause.** A refused win of a final day takes what that day left, or else some of today's budget. `Budget.takeUnspent` asked only what the campaign's own budget had left.

**Fix.** From format 8 it also needs room in each group's share of that day, and adds the win to the group's bill for it. Otherwise it counts today. Taking a bill back undoes both. A day that the group has forgotten leaves nothing.

**Tests.** `GroupTest.refusedWinsTakeWhatTheOrdersFinalDayLeftAndThenTodaysBudget` failed first where the day had left too little. The simulator's `LATE_BILLS` requires a group's days to sum to all that its members were billed, and has a mutant without the rule.

**Cost.** On several shards, a refused win may count against today although another shard's share of its own day had room. That loses bids, and passes no budget.
