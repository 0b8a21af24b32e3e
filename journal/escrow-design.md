# Two-level escrow with running totals

## The problem

A bid has about 15 ms, and the regions are 70–150 ms apart, so no bid can ask anyone for money. Yet 600 bidders share
each budget and must never overspend it, whatever crashes. At the target there are 24 M campaign-bidder pairs and
360 M bids awaiting an outcome, so nothing may cost time per pair or memory per bid.

## Designs weighed

These were compared on paper, from published descriptions and source. Only the central counter was also measured
([central-counter.md](central-counter.md)).

| Design | What it gives | Why not as it is |
|---|---|---|
| One central counter, or O'Neil's escrow with a record for each hold | An exact limit | A round trip in every bid, and 360 M records |
| TigerBeetle's pending transfers | One log orders each posting against its expiry | The same 360 M durable holds |
| Demarcation; bounded counters | Local rights, moved by running totals that are safe to repeat | A dead node keeps its share for ever |
| Samya, Homeostasis | Shares that follow demand | A rebalance needs agreement between sites, which a cut-off site stalls |
| MDCC | One wide-area round for each update | Still a wide-area round in the bid |
| Doorman | Nested leases, refreshed in batches | A new master relearns from its clients, which can't rediscover spent money |
| CockroachDB's and DynamoDB's token buckets | Grants sized by time | Soft limits, with debt and forgotten use |
| RTBkit's bankers | Integer totals, local reservation | Forgets grants in a crash, and frees a hold after 15 s whatever comes later |
| Copy the budget to each node, or sum spend from analytics | Simplicity | No limit at all |

## The choice

Take the running totals from bounded counters, the nested leases from Doorman, and the single ordering of win against
expiry from TigerBeetle, but apply that ordering to 5-second periods of an account and not to bids. A bid's only
record is the signed token in its notice URL.

Writing it down as code changed five things in the first sketch.

**A recall is a newer listing.** The sketch marked each account as recalled, which costs the ledger one write for each
lease and each broker one for each bidder. A campaign now has one small `Listing` in a feed ordered by sequence, and a
higher generation in it is the recall. Every reply carries the whole feed past the holder's cursor, so "apply every
recall before the permit" needs no code of its own. The cursor is the ledger's, so a bidder keeps it when it changes
brokers.

**Definitions travel apart from listings.** A bulk edit of 40,000 campaigns is tens of megabytes, and in the reply it
would delay the permits behind it. Apart, it opened a gap: pause a campaign, replace a bad creative, resume, and a
bidder could get new money before the new creative. So the listing names the one revision that may be bid on. That
also gave a guarantee that nobody had asked for: any edit takes hold as fast as a cut. Its price is that an edited
campaign rests until the bidder has indexed it.

**The grantor assigns lease ids.** An id picked by the holder saves a round trip, but a delayed first message would
reopen a lease that had expired, under totals that the holder still believes. A repeated `Open` now makes a second
lease, which expires empty.

**Reports carry a stamp, after all.** The first code dropped it: the ledger knows the newest stamp that it gave the
lease, and no money can have been spent under a newer one. We guessed that this cost at most the 5 s between reports.
That was wrong for a dead bidder, whose leftovers are reported only when its lease expires, 10 s after its last stamp.
Its money came back 30–31 s after the window, against 21–26 s for a dead broker, and a fault run that added two short
ledger stalls took 43.5 s, over the 40 s that the audit allows. Each account now reports its own stamp, and a broker
reports an expiry at once.

**A broker does not answer a bidder that is ahead of it.** After changing brokers, a bidder may know a generation that
its new broker has not heard of. The broker would acknowledge the want and drop it, and a want is never repeated once
acknowledged. Keeping pools for unknown generations would fix that with more states. Staying silent until the next
reply from the ledger, about 100 ms, fixes it with none.

## Overlapping renewals

A broker's round trip to a commit is up to 300 ms. One renewal at a time would add half of that to every request for
money, so they go every 100 ms and overlap. Each repeats all unacknowledged changes, about three times the bytes. At
midnight that would be 80,000 reports, three times over, from each broker through Raft, so a renewal of more than
4,000 reports waits for its reply instead. The [full-size runs](full-size-runs.md) lowered that to 200.
