# After a restore of an older backup, `ledger backup` replaces the newer one

State: Fixed. [A backup now overwrites nothing](backups-never-overwrite.md), which replaced the fix, test and script below.

**Found by** an independent tester, a model.

**Promise.** A backup of a ledger with another founding is never replaced, and the manual calls a restore a founding too.

**How it showed.** An operator restored the weekly backup in place of the nightly one. The nightly job then exited 0, and replaced the only copy of 20 acknowledged wins with a file that has none.

**Cause.** `Backup.areOfOtherLedgers` asks only whether the two lists of epochs have a tag in common. It does not ask whether the running ledger descends from the file: its last epoch may be unknown there, or may have ended at an earlier row of the win log.

**Relatives, from reading.** A fleet that was restored for a drill replaces the real fleet's backup in the same way.

**Fix.** In each shard the running ledger must descend from the file's last epoch, and have all of its win log. That costs one more read of the old file.
A file that was ahead only by edits was still replaced. A restore notes a bound on lease ids, which rises with the backup's time, so a file whose bound is higher is now kept too, even if nothing happened in between. That time moves once a second.

**Test.** `LedgerTest.aBackupIsReplacedOnlyByOneThatHasItsWinsAndEdits`, which failed without the second part.

**Script.** `ops_backup_replaces_later_history`.

**Cost.** One more read of the old file. After the restore of an older backup, the backup job fails until the newer one is moved away.
