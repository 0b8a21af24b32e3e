# The promise check's slowed ledger was not ready in time

**Found by** CI, where the `spools` scenario failed now and then. We had none of those logs. Our run of 996f03a2, on six processors that builds and another cluster shared, failed with "us-east-ledger-2 was not ready 90 s after the fault ended", and so never tried its flood. An earlier tester, a model, had met the same.

**Cause.** To bring more wins than the ledger commits, the check restarts it with the books and `java.util` left uncompiled. It did so five minutes into the run, with about 2,700 entries in a shard's log and no snapshot, since one is due only at 128 MB. Five nodes then replayed two shards each in the interpreter. The first leader of shard 0 was ready 43 s after the last node had started, and was replaced twice in the next 46 s. So the wait timed the interpreter and the machine, and no promise.

**Fix.** In this scenario the ledger takes a snapshot every 2 MB, by its documented property. The 90 s, the faults, the load and the seed are unchanged. A restart from a log with no snapshot is still tried by `crashes`.

More frequent snapshots in the product were not built. They would cost every ledger processor time to help one that runs uncompiled.

**Runs.** There was time for one, also beside builds, and it passed. Money was last seen held after 44.2 s of 50, and the slowest cut took 0.7 s of 2. From the flood's start to the end of the run took 157 s, with both restarts, the flood and 55 s of settling. One run does not show that CI's failures had no other cause.

**Cost.** None to the product.
