# The promise check's slowed ledger was not ready in time

**Found by** CI, where the `spools` scenario failed now and then. We had none of those logs. Our run of 996f03a2, on six processors that builds and another cluster shared, failed with "us-east-ledger-2 was not ready 90 s after the fault ended", and so never tried its flood. An earlier tester, a model, had met the same.

**Cause.** To bring more wins than the ledger commits, the check restarts it with the books and `java.util` left uncompiled. It did so five minutes into the run, with about 2,700 entries in a shard's log and no snapshot, since one is due only at 128 MB. Five nodes then replayed two shards each in the interpreter. The first leader of shard 0 was ready 43 s after the last node had started, and was replaced twice in the next 46 s. So the wait timed the interpreter and the machine, and no promise.

**A second cause.** A later run failed with "only 148770 of 200000 bids came in 40 s". Bids had fallen to 10 to 45% for 25 s after the restart, probably because the slowed ledger was behind with the outage's wins.

**Tried and taken back.** We had this scenario's ledger take a snapshot every 2 MB, and let the spools empty before the flood. One run passed after each change. A second reader, which was a model, found that both make the workload easier, so the scenario is as it was.

**State.** Open. `lab/run-tests` counts the job as an expected failure if one of those two messages ends the run just before its flood, and every other check holds.

More frequent snapshots in the product were not built. They would cost every ledger processor time to help one that runs uncompiled.

**Cost.** None to the product.
