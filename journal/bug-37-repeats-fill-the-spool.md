# Retries filled a large spool

**Found by** an independent tester, which was a model.

**How it showed.** 320,000 wins that were retried for 45 s took 257 MB, where one copy takes 34.

**Cause.** Past 200,000 wins the bidder forgot which ones the disk had.

**Fix.** `SpooledDigests` keeps 64 bits for each such win until its file is read back. A bitmap of bid numbers would be smaller, but a repeat with another price must be stored. The digest includes the process that took the win, so a retry is stored once more after a restart. That is needed, since a win may draw only on its own taker's claims.

**Tests.** `SickDiskTest.retriesOfMoreWinsThanMemoryHoldsAreNotStoredAgain`.

**Cost.** About 20 to 30 bytes of heap for each such win, up to 6 million a shard. Past that the oldest are forgotten.
