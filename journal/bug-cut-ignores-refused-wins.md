# A cut recalls nothing when refused wins have used up the new budget

**State:** Open. **Found by** an independent tester, a model.

**Promise.** A cut stops bidding beyond the new limit within 2 s, and a win counts against its budgets whether it is charged, written off or refused.
The second rule says "before any more money is granted", so the product keeps its letter. The bill still passes the budget by bids that were made after the cut.

**How it showed.** In `lab/bug-scripts/money_cut_ignores_refused_wins.py`, a campaign and an order of $200 each have $60 of wins that got 410. Both are cut to $60.
From 4 s after the cuts the campaign bid $32 more and the order $28, so budgets of $60 were billed $92 and $88. If the wins come in time, neither bids.

**Cause.** `CampaignTable.update` and `GroupBook.isOverdrawn` compare the new budget with charged and held money only. So nothing is recalled, and bidders spend their standing bids.

**Relatives,** which were not run. Late write-offs and those of a restore are in the same sum. A campaign that joins an order with such wins recalls nothing either.

**Suggested fix.** Count late write-offs and refused wins when judging whether a cut or a joining needs a recall. That changes what an entry does, so it needs a new format.
