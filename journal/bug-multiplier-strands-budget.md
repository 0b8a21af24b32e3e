# Impressions with a multiplier stranded the end of a budget, or got no money at all

**Found by** independent testers, which were models, with `money_multiplier_strands_budget`, `money_large_multiplier_never_funded` and `auction_large_multiplier_never_bids`.

**How it showed.** Twelve bidders got requests that cost $5 each against a $50 budget, and stopped at $30 or $35. The rest lay with them in pieces under $5.
And a multiplier above 1,000 got no bid however much was free.

**Cause.** Short money is shared in ordinary bids, so every bidder got a piece. Each miss counted as demand, so none gave its piece back.
The limit of 1,000 kept one absurd request from pulling a whole budget to one bidder, but did so by never asking.

## The first attempt

**What was tried.** `LargeBid` asks for any amount that was missed. If money is scarce, or the amount is above 1,000 bids, a slice that has held only a piece for 2 s lets go.
It then ignores such requests for a random time that doubles, so that in the end few enough ask for one to get it all. A broker gives scarce money to the first large want, instead of sharing it.
Smaller amounts are still saved up while money is not scarce, since a paced campaign has no other way to afford them.

**Why it was undone.** Four new unit cases and the three scripts passed. Then a second tester, also a model, found that it broke plainer use:

- With one unaffordable request every 2 s at each of twelve bidders, a $50 campaign bid on only 43 to 60% of its ordinary requests, with $43 unspent (`money_huge_request_starves_others`). Each try drew all the free money to one bidder.
- A campaign with a multiplier of 30 waited up to 27 s after a raise, and 23 s after midnight, since nothing ended a rest (`money_rest_outlasts_new_money`).
- An `even` campaign still could not save up for a multiplier of 1,001 (`money_paced_large_multiplier_never_bids`).

All three have one root: a bidder does not know how much money is free, so it can only guess by asking. Ending a rest when money stops being scarce does not help, as resting is what makes it stop.
Commit 52eb4321 has the attempt and its tests.

## The fix

A report has a second want, `LargeWant`, with the least amount that is of use and the most. The ordinary want no longer includes a large price that the slice lacks, so no pieces gather, and asking costs others nothing.

- A slice asks for the least price that it has missed and the largest, and keeps only a price that it has whole. While money is scarce, a large miss is not counted as ordinary demand.
- A broker lends whole, after the ordinary requests that are waiting, and asks the ledger for its bidders' least and their sum.
- The pacer grants at least the least or nothing. It marks the campaign scarce if the leased money would make up the difference, and otherwise does nothing.
- A paced campaign's mark keeps what the plan let out and nobody used, up to the price that waits. Only a large want can draw on it.

**What we got wrong on the way.**

- Letting the plan itself rise by the waiting price let an ordinary rush take the savings: 9.4% of the budget in 10 s. They are now apart from the plan.
- With 100 bidders a paced campaign never bid. Ordinary wants took a few bids from each whole price as it reached the broker, which gave the rest back as a surplus. A broker now keeps more than half of a price, unless money is scarce.
- On real processes the last $5 of $50 stayed unspent, though the simulator spent it. Money that had just been gathered counted as plenty, which ended the scarcity, and standing bids took from it again.

**Tests.** `LargeBidsTest`, of which 13 cases failed first for this bug's reason. They include the three things that the first attempt broke.

**Cost.** Format 6; until then the limit of 1,000 and the pieces remain. A large price takes about 0.3 s longer to come, as it waits for a division. A slice grows by 32 bytes and a demand row by 32.
A campaign without money goes on matching up to 2.5 large requests a second at each bidder, to learn that they still come.

**Left.** Steady ordinary traffic keeps a second of its own money at each bidder, so a price that needs that too is not gathered.

## What the second fix broke

An independent tester, which was a model, found that at format 5 one request with a multiplier above 1,000 stopped a bidder from saving up for any smaller one (`money_huge_request_ends_saving`). The largest miss now decided whether to save at all, where such a miss used to be passed over.
It is passed over again until format 6. `LeasingTest.beforeFormat6OneThatIsTooLargeToSaveUpForHidesNoOther` failed first.

The tester left two leads unconfirmed. Multipliers may make the share of slow wins look smaller than it is, and money that was granted for a large bid may go to ordinary ones, ahead of the plan.

## A kept price that no longer came

Another tester, also a model, showed with `money_kept_price_strands_budget` that $30 of a $50 budget waited at one bidder for a size that had come once, for as long as $60 requests went on. One timer served both prices, and each miss of the larger renewed it.
A price below the largest now goes by the time since the slice covered it. `LargeBidsTest.soItDoesThoughRequestsThatItCannotAffordGoOn` failed first. A demand row grows by 8 bytes, and a smaller size that is dropped in this way misses one request before it is funded again.

## A rush took savings that had reached a bidder

The same tester confirmed the other lead with `money_rush_takes_savings`. After one missed $15 request and 110 s of quiet, 10 s of ordinary requests cost $17 of $100, where the plan has $2. The savings are apart only at the ledger, and once granted they are in the slice's one column of money.

**Fix.** A slice moves a kept price to a column of its own, which only a bid above the ordinary one can take. We had thought that it must know whether its campaign is paced. It need not: any other campaign refills its ordinary money from the broker, and when the budget runs short the listing says scarce, which releases the savings.

**What we got wrong.** That alone passed the test, and only put the rush off. Tracing whole flights showed $17.60 in 10 s when the bidder forgot the price after ten minutes. The broker lent what came back to the requests that were waiting, and the pacer's piece of the plan still counted it as used and let it out again.
Now a broker passes money that it lent whole straight back to the ledger, and the pacer starts a new piece when over two leads have come back. The worst 10 s of those flights cost about $4, where the plan has $2.
Standing bids had also counted towards the price, so a rush left the savings just short of it. The want is now on top of them.

**Tests.** `LargeBidsTest.savingsThatHaveReachedABidderPayForNoRush`, which had been expected to fail, and `savingsThatABidderGivesUpAreSpreadOverTheTimeLeft`.

**Cost.** A slice grows by 8 bytes. While it has savings it matches every request, though it may have no money for ordinary ones. In an election, ordinary bids can't draw on a kept price.

**Still open.** A rush of smaller impressions that also count as several takes the savings, and `savingsStillPayForARushOfSmallerMultiples` is expected to fail. To keep those off, a slice would have to save for each size apart, or a paced campaign would bid on no smaller screen while it kept the price of a larger one.

## Three faults of the savings

A model found these by reading the change that keeps ordinary bids off the savings.

- **A slice with only savings counted as funded**, so every ordinary request matched it in full, past `MissAllowance`. It now counts as one that counts misses. While a thread's allowance is used up, a large impression is therefore passed over too.
- **An unsent or test bid returned savings to the ordinary money.** The row now notes what was drawn, and a cancel puts that much back.
- **Savings stayed at a bidder while larger impressions missed there.** They go back ten minutes after the slice covered their price. They don't go as soon as a smaller bid has broken into them, since the broker takes a return of under half for ordinary money.

**Tests.** `SavingsTest` and `LargeBidsTest.savingsLeaveABidderAtWhichOnlyLargerImpressionsMiss` failed first. **Cost.** Eight bytes for each slice.
