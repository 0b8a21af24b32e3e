# A lost win that is sent again into a spool misses the restore's horizon

**Found by** an independent tester, a model, in the [fix that renews the horizon](bug-restore-shortens-open-bids-horizon.md).

**Promise.** A lost win that is sent again within a horizon of the restore is charged. One that got 503 is not refused for its age, however long it waits.

**How it showed.** Twenty bids were 28 s old at a backup, under a horizon of 45 s. Their notices were sent again 25 s after the restore, while the broker was down, and got 503. The broker returned 60 s after the restore.
None went on record, and the bidder moved them to a `.refused` file. With bids from just before the backup, all were charged.

**Cause.** `RestoreWait.horizonLimitMillis` holds the books' horizon still, but `Outcomes.wasTakenInTime` still counts a forwarded win's age from its bid. So a notice that the books would have taken when the bidder did is refused once the horizon moves.

**Fix.** A lost bid whose notice a bidder took within a horizon of the restore has aged only until the restore (`RestoreWait.agedUntilMillis`). One function now says when the horizon stands still, for direct and forwarded notices. The archive of wins finds its repeats, as for any forwarded win.

**Cost.** None known. It comes under the same revision as the renewed horizon.

**Tests.** `ops_spooled_resend_misses_restores_horizon`, and a case of `OpenBidsAtRestoreTest`. Both failed first.
