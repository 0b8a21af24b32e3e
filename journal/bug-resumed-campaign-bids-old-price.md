# A resumed campaign bid its old price

**Found by** independent testers, which were models. An earlier review saw 2 such bids in 48,623, and could not trace them.

**How it showed.** `auction_resume_bids_old_price` pauses 200 campaigns, cuts their price from $50 to $1, and resumes them 5 s later. On busy processors, half of the runs had one bid at $50 among about 70,000.

**Cause.** A bidder hears a paused campaign's price only at the resume. Three threads then meet: the wallet lists the price and shows the money, the indexer publishes an index with the price, and a request bids from the index that it took at its start. `Prices.isOverdue` asked whether the *latest* index had the price. There were three holes:

1. A request took its index, and the other two threads finished before it reserved. The latest index was right, and its own was not.
2. The question came before the reservation, so the wallet could list and fund between the two.
3. Listed and indexed prices were compared by value, so a raise and a cut back to the old value looked like no change while the raise was in the index.

A thread that loses its processor for a few milliseconds is enough for the first, which is why only busy machines showed it.

**Fix.** Prices reach the index in numbered batches. A request notes the number before it takes its index, and after it has reserved it gives the money back if its campaign's price is in a later batch that is due. The values are no longer compared.

| Option | Verdict |
|---|---|
| Compare the bid with the listed price | A modifier of 0.5 on the old price can still be under the new one |
| Refuse every bid from an index that lacks a batch | Simpler, but an ordinary edit would then cost a bid now and then, within its 150 ms of grace |
| Hear prices while paused | Narrows it, but a cut and a resume in one edit still race |

**Test.** `ReservationsTest` plays the first hole on one thread, and got $50 before the fix. The other two come from reading, and have no test of their own.

**Cost.** Two more reads of a volatile field for a request that bids.
