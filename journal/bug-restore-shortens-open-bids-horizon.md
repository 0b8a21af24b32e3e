# A restore does not renew the horizon of bids that were open at the backup

**Found by** an independent tester, a model. It is open.

**Promise.** A lost win that is sent again within a horizon of the restore is charged, since the horizon of those bids counts from the restore.

**How it showed.** Twenty bids were 25 s old at a backup, and won just after it, in their window. Under a horizon of 75 s they were sent again 66 s after the restore. All got 410, and none was charged.
With the default settings, that concerns notices in the hour's last five minutes.

**Cause.** Ledger time goes on from the backup's, and `RestoreWait.horizonLimitMillis` holds the horizon back only during the stage `WINDOW`. After that, `Timeline.advance` counts each bid's age at the backup against it.

**Relatives, from reading.** A late win that the lost ledger had charged may have far less time left, down to the restore's wait.

**Script.** `ops_restore_shortens_open_bids_horizon`.
