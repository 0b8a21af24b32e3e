# A leader that was cut off served stale reads

**Found by** an independent tester, which was a model.

**How it showed.** For 1 to 3 s after a partition, the old leader listed a paused campaign as active, and gave a win log that lacked an acknowledged win.

**Cause.** Ratis confirms its leadership once for each commit index. A cut-off leader's index never moves, so one confirmed read confirmed all later ones. A read could also join a confirmation that had begun before it.

**Fix.** Ratis's check is off, and `Mandate` replaces it. Each read at the leader, and each read index that it gives a follower, waits until a majority has answered messages that were sent after the read began, in the same term.
Messages are told apart by their call ids and not by a clock, so a freeze changes nothing. Backups, exports and the edits that change nothing all come through the same call.

**What was rejected.** An empty entry for each batch of reads would cost a sync on every replica, and make reads wait for disks.

**Test.** `ReplicaTest.aLeaderThatIsCutOffConfirmsNoReadForItselfOrAFollower`.

**Cost.** Every read takes a round trip from the leader to a majority. Before, a read was spared that if another had been confirmed since the last commit, and entries commit about ten times a second. Reads within 10 ms share a heartbeat.
During an upgrade, the fault remains while a node of the older build leads.
