# The promise check's slowed ledger was not ready in time

**Found by** CI, where the `spools` scenario failed now and then. We had none of those logs. Our run of 996f03a2, on six processors that builds and another cluster shared, failed with "us-east-ledger-2 was not ready 90 s after the fault ended", and so never tried its flood. An earlier tester, a model, had met the same.

**Cause.** To bring more wins than the ledger commits, the check restarts it with the books and `java.util` left uncompiled. It did so five minutes into the run, with about 2,700 entries in a shard's log and no snapshot, since one was due only at 128 MB. Five nodes then replayed two shards each in the interpreter. The first leader of shard 0 was ready 43 s after the last node had started, and was replaced twice in the next 46 s. So the wait timed the interpreter and the machine, and no promise.

**A second cause.** A later run failed with "only 148770 of 200000 bids came in 40 s". Bids had fallen to 10 to 45% for 25 s after the restart. It has [its own entry](bug-detours-swamp-busy-leader.md).

**Tried and taken back.** We had this scenario's ledger take a snapshot every 2 MB, and let the spools empty before the flood. One run passed after each change. A second reader, which was a model, found that both make the workload easier, so the scenario is as it was.

**A wrong guess.** In another run one leader gave a shard up as stuck, and was elected again, five times over. That was an effect: the other nodes seem to have been replaying for nearly as long.

**Fix.** A shard's log was 5 MB in 3,100 entries, and a snapshot of its books is about 70 KB. A snapshot is now also due once the log is eight times the last one's size, and at least 2 MB, and 10 s have passed. The scenario is unchanged, and `lab/run-tests` no longer excuses a ledger that is unready.

**Tests.** `ShortReplayTest` failed first. `SnapshotScheduleTest` has the rule. Without the fix, on a busy machine, the first leader was ready 73 s after the last node had started. In the runs with the fix, one led before that node had started.

**Cost.** Books of under 16 MB take more snapshots, at most one in 10 s. Their log is trimmed sooner, so a replica that was away needs a snapshot sooner. The processor time was not measured.
