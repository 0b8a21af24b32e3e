# A look for snapshots failed beside the first one

**Found by** an independent tester, which was a model, with snapshots taken very often.

**How it showed.** A `NullPointerException` in Ratis's `updateLatestSnapshot`.

**Cause.** Until a shard has a snapshot, each caller who asks for the latest lists the folder. Ratis compares what it found with what is on record, and does not expect to have found nothing if another thread has published one since.
So only a disk's first snapshot can do it.

**Fix.** `SnapshotFiles` passes over a finding of nothing.

**Test.** `SnapshotFilesTest` takes the two threads' steps in that order. We did not see the race itself again.

**Cost.** None.
