# A win's first write failed in silence

An independent reviewer, which was a model, found this by reading. While the ledger is quick, only first writes use a bidder's disk. A failed sync of one was logged at debug level, and wins past 200,000 unwritten ones were left out with no sign. So a failing disk looked well until a crash lost its wins. While a sync hung, each page also kept two descriptors open, without a bound.

**Cause.** The code left the report to the spool, which is written only when the ledger is slow.

**Fix.** `FirstWrites` counts each such win and sync in `tamberlane_bidder_first_write_failures_total`, and logs an error once for each spell. Once 200 files await a hung sync, new pages are still written, which saves them from a kill, but ask for no sync and close at once.
We thought of closing every file at once unless it is being synced. That needs a lock between the writer and the sync, which is what the two threads exist to avoid.

**Test.** `FirstWritesTest` has a failed write, a failed sync, a stall, and a sync that hangs through 1,000 pages, which leaves 200 files open where it would have left 2,000.

**Cost.** One atomic read for each write, on the writer's thread.
