# Impressions with a multiplier stranded the end of a budget, or got no money at all

**Found by** independent testers, which were models, with `money_multiplier_strands_budget`, `money_large_multiplier_never_funded` and `auction_large_multiplier_never_bids`.

**How it showed.** Twelve bidders got requests that cost $5 each against a $50 budget, and stopped at $30 or $35. The rest lay with them in pieces under $5.
And a multiplier above 1,000 got no bid however much was free.

**Cause.** Short money is shared in ordinary bids, so every bidder got a piece. Each miss counted as demand, so none gave its piece back.
The limit of 1,000 kept one absurd request from pulling a whole budget to one bidder, but did so by never asking.

**This is open.** The fix below was made, and undone.

**What was tried.** `LargeBid` asks for any amount that was missed. If money is scarce, or the amount is above 1,000 bids, a slice that has held only a piece for 2 s lets go.
It then ignores such requests for a random time that doubles, so that in the end few enough ask for one to get it all. A broker gives scarce money to the first large want, instead of sharing it.
Smaller amounts are still saved up while money is not scarce, since a paced campaign has no other way to afford them.

**Not done.** Reports could name the least amount that is of use, and brokers and the ledger could lend in that unit. That would be exact, but changes the packed reports.

**Why it was undone.** Four new unit cases and the three scripts passed. Then a second tester, also a model, found that it broke plainer use:

- With one unaffordable request every 2 s at each of twelve bidders, a $50 campaign bid on only 43 to 60% of its ordinary requests, with $43 unspent (`money_huge_request_starves_others`). Each try drew all the free money to one bidder.
- A campaign with a multiplier of 30 waited up to 27 s after a raise, and 23 s after midnight, since nothing ended a rest (`money_rest_outlasts_new_money`).
- An `even` campaign still could not save up for a multiplier of 1,001 (`money_paced_large_multiplier_never_bids`).

All three have one root: a bidder does not know how much money is free, so it can only guess by asking. Ending a rest when money stops being scarce does not help, as resting is what makes it stop.
The exact design, in which a report names the least useful amount and a lender gives all of it or nothing, is the one to try. Commit 52eb4321 has the attempt and its tests.
