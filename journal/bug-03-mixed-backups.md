# Nodes restored from different backups served as one ledger

**Found** by an independent tester, a model. Three nodes were restored from one backup and two from an older one. All became ready, and booked the same 30 wins to different advertisers.

**Cause.** Two backups of one Raft term are seeded at the same term and index, so log matching took different books for equal.

**Fix.** The [origin](bug-02-restore-on-one-node.md) of a restored disk has the backup's time and digest, and only disks of one seed found together. The two stop and name both backups.
The three wait for a fourth, as any cold start does. The origin is written before the books, so a restore that broke off can't pass for an old release's folder, and its node refuses to start.

A wrong first idea was to let every node stop before any foreign majority. Three freshly prepared nodes would then have stopped the last two disks of a live ledger, with the advice to empty them.
So a founded disk gives way only to founded ones.

**Tests.** `LineageTest.differentBackupsFoundNothingAndAreBothNamed`, `OtherHistoryTest.aNodeWithAnotherBackupOrADiskFromBeforeTheRestoreStops`, and `ops_restore_mixed_backups`.

**Cost.** A restore reads the file once more.
