# A second snapshot during the first one's load left a replica stuck

**Found by** an independent tester, which was a model.

**How it showed.** A follower that froze while it loaded a snapshot never applied an entry again, and spun on one core.

**Cause.** The end of the first load overwrote Ratis's note that a second was due. The state stayed at the first snapshot, and the log began after the second.

**Fix.** `SnapshotIntake` takes no chunk until the last snapshot is loaded. It waits rather than refuses, as a refusal would have the leader start again ten times a second.
Holding back the first snapshot's answer instead was rejected: the follower would take no entries during a long load, and so need the next snapshot every time.

**Test.** `FollowerTest.aSnapshotThatComesWhileAnotherLoadsIsLoadedAfterIt`. Without the fix the replica spins, and does not even close.

**Cost.** None. Ratis changes its note a few statements after the load returns, and shows that to nobody. A whole snapshot would have to arrive and be synced in between.
