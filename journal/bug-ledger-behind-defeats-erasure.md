# While the ledger's time is behind, an erasure misses wins and caps last too long

**Found by** an independent tester, a model.

**The promise.** An erasure ends the counts of all earlier bids (`docs/privacy.md`), and a cap counts the wins of one `per` (`docs/users.md`).

**How it showed.** `users_ledger_behind_defeats_erasure.py` repeats it. The ledger's time was set under a clock ten minutes behind, and that clock was then put right. A user with one win got 0 bids of 40, 15 s after a confirmed erasure. So did one whose cap of 10 s was over. On 996f03a2 they got 31 and 37.

**Cause.** Erasures and the ages of wins go by the ledger's time, and the win is dated ahead of that, for two reasons. At first nothing called `NoticeFields.correctTime`, so every notice had its bidder's clock. That is fixed: with a pause of 35 s before the wins, the script failed before the call was added and passes since.
The second remains. `ClockCorrection` believes its highest reading for 15 to 30 s, so wins just after the ledger's time goes back still get the old time.

**Relatives.** From the code, bidders of 996f03a2 in a roll, and entries from before the upgrade, have uncorrected dates too. If the ledger is ahead, those wins look older than they are, which lifts short caps.

**Fix.** Notices of capped bids get the bidder's correction, which had landed after the rest of that fix. While a store is level with the ledger, an erasure takes all of the user's stored wins, since the feed's order puts them first. The script still failed then, because `ClockCorrection` kept its highest reading for 30 s after the time went back. It now starts afresh when a seal's time falls.

**Tests.** `ChangesTest.anErasureThatFollowsAStoredWinInTheFeedTakesItWhateverItsDate`, `ClockCorrectionTest.booksThatAreTakenBackAreFollowedAtOnce`, and the script.

**Cost.** None.
