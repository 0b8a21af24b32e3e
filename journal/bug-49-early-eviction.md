# A bidder gave 503 with 5 MB held

**Found by** an independent tester, which was a model.

**How it showed.** 1,000 HTTPS connections each sent a request of 5 KB to a paused bidder with 8 threads, and half got 503 and were closed.

**Cause.** Each thread enforced its own share of the 64 MiB, but a quiet bidder packs all connections on one thread.

**Fix.** The threads keep one count. A thread evicts only while all together are over the limit and it is over its share.

**Test.** `HeldMemoryTest`.

**Cost.** An atomic addition whenever a connection's held bytes change, which a request that is read whole does not do.

**Still open.** Part of a TLS record counts as 17 KiB, so about 3,000 such requests in one turn reach the limit (computed).
The other half of this bug is not fixed: one connection that brings 48 to 64 KiB in every turn keeps an old date, and is refused. Skipping the nap after such a read would move the date.
But that nap is also what lets bytes behind a closed window arrive under the old date, so it would trade no-bids for late bids. The two need one fix, which knows the real window.
