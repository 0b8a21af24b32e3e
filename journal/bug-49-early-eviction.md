# A bidder gave 503 with 5 MB held

**Found by** an independent tester, which was a model.

**How it showed.** 1,000 HTTPS connections each sent a request of 5 KB to a paused bidder with 8 threads, and half got 503 and were closed.

**Cause.** Each thread enforced its own share of the 64 MiB, but a quiet bidder packs all connections on one thread.

**Fix.** The threads keep one count. A thread evicts only while all together are over the limit and it is over its share.

**Test.** `HeldMemoryTest`.

**Cost.** An atomic addition whenever a connection's held bytes change, which a request that is read whole does not do.

**Part of a TLS record** counted as 17 KiB, so about 3,000 unfinished requests reached the limit. BoringSSL allocates only the length in the record's header, and that is now what counts.
`RecordsTest.partOfARecordCountsAsTheWholeOfItAndNotAsTheLargest` failed first.

**A steady pipeline** that brought 48 to 64 KiB in every turn kept an old date, and was refused. It was mended with [the closed window](bug-41-closed-window.md), which had the same cause.
