# A ledger on an old disk replaces a backup that has more wins

State: Fixed. [A backup now overwrites nothing](backups-never-overwrite.md), which replaced the fix, test and script below.

**Found by** an independent tester, a model.

**Promise.** `ledger backup` never replaces a backup with wins that the running ledger lacks.

**How it showed.** A sole member's disk was put back from an old copy. The nightly job exited 0, and replaced the only copy of 20 acknowledged wins with a file that has none.

**Cause.** `Backup.requireReplaceable` compares the old file's end of the win log with the end of that epoch in the new file. `Epochs.spans` gives the running epoch the end `Long.MAX_VALUE`, so the test always passes within one epoch. The new file's manifest has the real end.

**Relatives, from reading.** A larger ledger does the same once all its disks are rolled back, or an old one is vouched for. When the ledger has taken enough new wins, the ends alone can't tell the histories apart. [This bug](bug-backup-replaces-later-history.md) was the same across epochs.

**Fix.** The new file's win log must end no earlier than the old one's. A ledger that has taken as many wins again is not noticed.

**Test.** `LedgerTest.aBackupIsReplacedOnlyByOneThatHasItsWinsAndEdits`, which failed without the fix.

**Script.** `ops_old_disk_replaces_later_backup`.

**Cost.** The backup job fails on such a ledger until the file is moved away.
