# Under the shipped unit, the auction log is never written

**Found by** an independent tester, a model.

**How it showed.** The manual's folder was read-only, every line was dropped, and nothing alerted. The script is `daily_unit_blocks_auction_log`. It lays out the unit's folders in a mount namespace. systemd itself was not run.

**Cause.** `ProtectSystem=strict` leaves only the node's own folder writable.

**Fix.** The manual's folder is one of the bidder's `StateDirectory`. The manual says how to allow any other, for a `data_dir` too, and `AuctionLogDropsLines` fires on a dropped line. Its counter is now there without a log too, since `MonitoringTest` wants every alert's metric.

**Tests.** The script, and `alerts-test.yaml`.

**Cost.** Operators must copy the unit again.
