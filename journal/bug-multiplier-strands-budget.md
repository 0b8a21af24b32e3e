# Impressions with a multiplier stranded the end of a budget, or got no money at all

**Found by** independent testers, which were models, with `money_multiplier_strands_budget`, `money_large_multiplier_never_funded` and `auction_large_multiplier_never_bids`.

**How it showed.** Twelve bidders got requests that cost $5 each against a $50 budget, and stopped at $30 or $35. The rest lay with them in pieces under $5.
And a multiplier above 1,000 got no bid however much was free.

**Cause.** Short money is shared in ordinary bids, so every bidder got a piece. Each miss counted as demand, so none gave its piece back.
The limit of 1,000 kept one absurd request from pulling a whole budget to one bidder, but did so by never asking.

**Fix.** `LargeBid` asks for any amount that was missed. If money is scarce, or the amount is above 1,000 bids, a slice that has held only a piece for 2 s lets go.
It then ignores such requests for a random time that doubles, so that in the end few enough ask for one to get it all. A broker gives scarce money to the first large want, instead of sharing it.
Smaller amounts are still saved up while money is not scarce, since a paced campaign has no other way to afford them.

**Not done.** Reports could name the least amount that is of use, and brokers and the ledger could lend in that unit. That would be exact, but changes the packed reports.

**Tests.** `LargeBidsTest`, of which four cases failed first.

**Cost.** Five more words for each campaign at a bidder. A resting slice goes on matching. Its rest is up to 32 s, or 256 s for a multiplier above 1,000, and a raised budget does not end it.
A request that costs more than the whole budget now draws the free money to its bidder for 2 s.
