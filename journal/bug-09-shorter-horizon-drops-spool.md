# A shorter horizon dropped spooled wins that had come in time

**Found by** two independent testers, which were models.

**How it showed.** A cut-off bidder spooled wins inside their window. The operator shortened `win_window` and `horizon`. When the link healed, the ledger refused all 30, and the bidder deleted them.

**Cause.** A forwarded win's age when it was taken was held against the horizon in force when it reached the ledger.

**Fix.** `PastHorizons` remembers the longest horizon that has been in force since each stamp, and a forwarded win is judged by that. It is never less than the window and the 20 s that a period stays open beyond it, since a connected bidder's win is taken for that long too.

**What was rejected.** Taking every forwarded win. A notice that first arrives past the horizon would then be charged or refused according to whether its bidder was connected. Putting the bidder's own verdict in the notice would do nothing for spools that are already written.

**Test.** `LastingWinsTest.aShorterHorizonDropsNoWinThatWasTakenUnderTheLonger`, and `AnyOrderTest`.

**Cost.** Format 6. For a bid from before a shortening, a spooled notice is recorded up to the old horizon, where a direct one gets 410 at the new. A horizon that was shortened before the upgrade is not remembered.
