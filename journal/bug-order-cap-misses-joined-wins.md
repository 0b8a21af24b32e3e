# An order's later cap misses wins from after a campaign joined it

**Found by** an independent tester, a model.

**Promise.** A cap that a campaign's order gets later counts its capped wins too (`docs/users.md`, U19, R36). Only wins from before a joining are known to be missed.

**How it showed.** A capped campaign that had won once joined an order with no cap. Three seconds later another user filled its cap of one a day. The cap was then set on the order, and taken off the campaign. That user got 40 bids in 40 requests. If the campaign was created in the order, the user got none. The script is `users_order_cap_misses_joined_wins`.

**Cause.** `CappedWins.countersOf` keeps a campaign's counters until its revision changes. `CampaignTable.update` defines a joining campaign anew only if the order `concernsBidders`. So the feed goes on filing its wins without the order's key, until the campaign is next defined or the ledger node restarts.

**Relatives.** From reading: each ledger node has its own cache, so regions can disagree. This is what is left of [the moved cap](bug-moved-cap-forgets-wins.md).

**Fix.** The cache keeps the groups too, and is renewed when they differ. The script is the test.

**Cost.** One comparison for each campaign in a batch.
