# A snapshot of over 2 GiB was taken for damaged

**Found by** earlier runs of the ledger at scale, whose fix is carried over here.

**How it showed.** A node that had stopped cleanly set its shard aside at its start, and the leader could never send it another snapshot.

**Cause.** Ratis's checksum of a file keeps its position in an `int`.

**Fix.** `SnapshotFiles` computes the checksum itself.

**Test.** `SnapshotFilesTest.aSnapshotOfOverTwoGibibytesIsNotTakenForDamaged` fails without the fix, with "Negative position". We did not repeat the runs at scale.

**Cost.** None.
