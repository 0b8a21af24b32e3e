# A stall during a snapshot put off the next for three times as long

**Found** by an independent reviewer, a model, from the code. A node that was frozen for ten minutes during a snapshot took none for the next thirty. Meanwhile its log grew, no wins expired, and a follower that needed a new snapshot waited.

**Cause.** `SnapshotSchedule` keeps snapshots to a quarter of the time, by a rest that had no cap.

**Fix.** The rest is a minute at most. `SnapshotScheduleTest.aStallDuringOneSnapshotPutsOffTheNextByAMinuteAtMost` shows it.

**Cost.** A shard whose snapshot really takes over 20 s may spend more than a quarter of its time on them.
