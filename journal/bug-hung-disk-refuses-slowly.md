# Where a hung disk costs the majority, an edit is refused after 10 s

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** R6, A9 (0.5 s). The README admits 0.6 to 2 s, and only if the majority is lost just then.

**Trigger.** Three ledger nodes: one follower's syncs hang, and the leader is killed. Found in a recorded run with five nodes, where both disks of one region hung and a third node restarted.

**Effect.** The pauses, sent 6 to 26 s after the leader died, each wait 10.0 s at the healthy node for 503 "there is no leader". A caller that waits for the answer before it tries another node loses that time. Nothing is lost, and I did not check the bids.

**Cause** (from reading). `Replica.isCutOffFrom` (consensus/Replica.java:179) counts only peers whose probes are silent, and `ShardEndpoint.java:165` goes by it. A replica whose disk hangs seems to go on answering, although it can neither vote nor store. So the edit waits for a leader until its time-out.

**How often.** Six pauses of six, in two runs. **Control.** With that follower killed: 503 in 0.36 s.

**b6e10370.** The same.

**Script.** `edits_hung_disks_refuse_slowly.py`, about a minute.

**Fix.** None has been tried yet.
