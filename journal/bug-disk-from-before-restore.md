# A disk from before a restore served another win log

**Found** by an independent tester, a model. A node that was down during a restore booted with its old disk, took the leader's snapshot, became ready, and listed the lost ledger's wins.

**Cause.** The win log trusts the bytes that it finds below its end, and nothing named their history.

**Fix.** The [origin](bug-02-restore-on-one-node.md) covers the whole data folder, so that node stops before it takes a snapshot, and no peer takes blocks from it.

**Tests.** `OtherHistoryTest.aNodeWithAnotherBackupOrADiskFromBeforeTheRestoreStops`, and `ops_disk_from_before_restore`, changed to wait out the window before it bids.
