# A disk from before a restore served another win log

**Found** by an independent tester, a model. A node that was down during a restore booted with its old disk, took the leader's snapshot, became ready, and listed the lost ledger's wins.

**Cause.** The win log trusts the bytes that it finds below its end, and nothing named their history.

**Fix.** The [origin](bug-02-restore-on-one-node.md) covers the whole data folder, so that node stops before it takes a snapshot, and no peer takes blocks from it.

**Tests.** `OtherHistoryTest.aNodeWithAnotherBackupOrADiskFromBeforeTheRestoreStops`, and `ops_disk_from_before_restore`, changed to wait out the window before it bids.

## Upgraded ahead of its peers

**Found** from a model's lead, which was that such a node exits with status 70. That is right for a disk of the lost ledger, but it came too late. While the peers ran the last release, and so named no epoch, the node took their snapshot and became ready.
On real processes it lacked all 40 acknowledged wins, and listed 43 that the books lack.

**Cause.** The origin took its epoch from the books once, and nothing compared the two again.

**Fix.** They are compared after each entry and snapshot of the first shard, and at each start. A node whose books have changed epoch stops, and says to empty its folder. This replaces a check once a second, which would have let it serve meanwhile.

**Tests.** `LineageTest.aDiskThatIsSentTheStateOfAnotherEpochStopsThoughItsPeersNameNone` and `ops_old_disk_upgraded_first` failed first.

**Cost.** By then the disk has the other ledger's snapshot. Only the first shard has its epoch in the origin, so another shard that catches up sooner can answer for itself until the first does, though the node is not ready.
