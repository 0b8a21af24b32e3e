# A restore does not renew the horizon of bids that were open at the backup

State: Fixed, but for what is left below.

**Found by** an independent tester, a model.

**Promise.** A lost win that is sent again within a horizon of the restore is charged, since the horizon of those bids counts from the restore.

**How it showed.** Twenty bids were 25 s old at a backup, and won just after it, in their window. Under a horizon of 75 s they were sent again 66 s after the restore. All got 410, and none was charged.
With the default settings, that concerns notices in the hour's last five minutes.

**Cause.** Ledger time goes on from the backup's, and `RestoreWait.horizonLimitMillis` holds the horizon back only during the stage `WINDOW`. After that, `Timeline.advance` counts each bid's age at the backup against it.

**Relatives, from reading.** A late win that the lost ledger had charged may have far less time left, down to the restore's wait.

**Fix.** The oldest stamp that the books take stands still until a horizon of ledger time has passed since the restore. That covers the late wins too. It begins with `RENEWED_HORIZON_REVISION`, so b3ad4fd6's logs replay as they did.

**Test.** `OpenBidsAtRestoreTest.aLostWinIsChargedForAHorizonAfterTheRestoreHoweverOldItsBidWas`, which got `GONE` without the fix.

**Cost.** After a restore, days become final up to a horizon later, and the books remember up to two horizons of wins.

**Still open.** Such a win that is spooled in time, and forwarded after that horizon, is refused: `Outcomes.wasTakenInTime` ages it from its bid. A tester, a model, found that, and `OpenBidsAtRestoreTest` shows it.

**Script.** `ops_restore_shortens_open_bids_horizon`.
