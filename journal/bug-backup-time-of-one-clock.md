# A backup claimed wins that it did not hold

**Found** by an independent tester, a model. The node that served a backup was an hour ahead, and the command said that the file held all that was acknowledged before that time.

**Cause.** The time was that node's own reading.

**Fix.** It is the earliest of that reading and the shards' median wall times, taken before the shards catch up once more. The printed time is now up to a second or so earlier than it need be.

Reading this path raised another slip: a nightly backup after a mistaken `ledger init` would replace the last good file with an empty ledger. The command now refuses to replace a backup that shares no epoch with the new one.

**Tests.** `OtherHistoryTest.aBackupClaimsNoLaterTimeThanTheBooksHave`, `BackupCommandTest.aBackupOfAnotherLedgerIsNotReplaced`, and `ops_backup_time_of_one_clock`.
