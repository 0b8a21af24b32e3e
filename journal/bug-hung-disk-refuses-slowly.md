# Where a hung disk costs the majority, an edit is refused after 10 s

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** R6, A9 (0.5 s). The README admits 0.6 to 2 s, and only if the majority is lost just then.

**Trigger.** Three ledger nodes: one follower's syncs hang, and the leader is killed. Found in a recorded run with five nodes, where both disks of one region hung and a third node restarted.

**Effect.** The pauses, sent 6 to 26 s after the leader died, each wait 10.0 s at the healthy node for 503 "there is no leader". A caller that waits for the answer before it tries another node loses that time. Nothing is lost, and I did not check the bids.

**Cause** (from reading). `Replica.isCutOffFrom` (consensus/Replica.java:179) counts only peers whose probes are silent, and `ShardEndpoint.java:165` goes by it. A replica whose disk hangs seems to go on answering, although it can neither vote nor store. So the edit waits for a leader until its time-out.

**How often.** Six pauses of six, in two runs. **Control.** With that follower killed: 503 in 0.36 s.

**b6e10370.** The same.

**Script.** `edits_hung_disks_refuse_slowly.py`, about a minute.

**Fix.** A replica whose entries or votes have waited 5 s for its disk, with none of them done, marks its notes of holds as a gated one does (`DiskWaits`). The node that has the edit then counts it as down, so no message changed.
A shorter limit was rejected: a disk that takes 3 s for each write still commits an edit in its 10 s, and would be refused though there is a majority. A backlog that moves does not count either.

**Tests.** `DiskWaitsTest` has the rule, and `FollowerTest` the signal on a replica whose log writer is stalled. Only the script covers the way from there to the 503, which now comes in 0.38 to 0.43 s.

**Cost.** If the majority needs a disk that stalls for over 5 s and then recovers, edits in between are refused, and no longer made late.

**Left.** The first 5 s of a hang. A leader's own writes and a candidate's own vote are not watched, so such a node counts until it is sent an entry or asked for a vote.
