# One rule for overload

This rule now holds only for a passing queue and for clients that pipeline. [A lasting excess gets a short queue](shorter-queues.md), which does buy bids, against what we wrote here.

## The problem

`8187283` had two limits on a request's age, a detector that chose between them after half a second, and a ranking of exchanges. At 1.8 times its capacity it kept 33–89% of its bids, and we wanted 90%.

## The bound

Let a full request cost 1 and an unread no-bid cost *s*. If every request is answered at a load of *λ* times the capacity, the share of bids kept is (1 − *λs*) ÷ (1 − *s*).
The kernel's read and write make *s* the floor's cost over the bidder's, which was about 0.55 and rises with every gain in the auction.

| *s* | Bids kept at 1.3 | At 1.8 | None left at |
|---|---|---|---|
| 0.55 | 63% | 2% | 1.8 |
| 0.77, a request thread at 1.3 times the floor | 0% | 0% | 1.3 |

The 33–89% came only from a measured capacity well below the thread's limit. So no rule both answers everything in time and keeps the bids, and a faster bidder makes that worse.

## Options

| Option | Outcome |
|---|---|
| Close the connections of the excess | Not built. A close and an accept cost more than a bid, and a handshake far more |
| Set connections with old requests aside, unread, and serve one for every 12 fresh requests (`f25bf3bb`) | Built, and removed. It keeps about nine tenths of the thread for bids, but answers the excess late. In a step from 60% to 90% of capacity on 3,000 new connections, 10% of answers were late and p99 was 647 ms. That build also accepted on the request thread, and we did not separate the two causes. Its run at 1.8 times capacity was not reported |
| **Answer all in order, and shed by one limit on age** | Chosen |

We had reasoned that late no-bids make an exchange throttle its traffic, which is the right answer to a lasting excess. But a thread near its limit has no time to work off what it has set aside, so a passing
excess became a long one. And a real exchange times out and dials again, which costs more than the answer would have.

The limit needs no estimate of capacity. A turn serves in full until its requests reach that age, and refuses the rest, so the thread never idles and sheds only what it must. A limit of 20 ms for lasting
queues bought shorter answers but no bids, and the ranking of exchanges had never been measured. Both are gone.

## Result

One run of `bench --scenario step,overload-limit --bidder-threads 1` on `3bc53d2a`, with everything on one 8-vCPU machine, where capacity was 31,250 requests a second:

| Load, as a multiple of capacity | 1.0 | 1.2 | 1.4 | 1.6 | 1.8 | 2.0 | 2.2 |
|---|---|---|---|---|---|---|---|
| Bids, against those at capacity | 100% | 106% | 89% | 72% | **82%** | 40% | 9% |
| p99, ms | 30 | 30 | 34 | 40 | 34 | 45 | 48 |

At most 0.01% of answers were late. The step from 60% to 90% on 3,000 new connections shed nothing and had no late answer, but its worst second had a p99 of **21 ms**, against a target of 15.
