# An erasure that is handed in late lifts the caps of later wins

Found by an independent tester, a model. It was a regression, as 996f03a2 passes.

**Promise.** U40 and U16: wins after an erasure count against caps.

**How it showed.** In `users_late_copy_of_erasure_lifts_cap`, only one profiles node has an erasure that the backup lacks. It is down at the restore, and is unlisted, as the manual advises. The user then wins under a cap of one. Once the node was listed and started again, that user got 39 of 40 bids. If it stayed listed, the user got none.

**Cause.** With the node unlisted, no batch says that it may lack erasures, so `Feeder.wasLevel` was true. `Changes` then took the old erasure to follow every stored win, and dropped them all, whatever their dates.

**Relatives.** By reading, a rebuild counts the win again, so regions can disagree.

**Fix.** The feeder keeps the books' time at which the store was last level, in place of that flag. A new erasure is dated ahead of the books, so it still takes every stored win. One that is dated earlier drops wins by date alone.
Marking handed-in erasures in the books would be exact, but needs a new field in the log, the snapshots and the feed.

**Tests.** `FeederFaultsTest.anOldErasureThatNobodyAwaitedSparesLaterWins`, which failed first, `aNewErasureTakesAWinThatIsDatedAhead`, and the script.

**Cost.** An erasure that takes over 1.5 s to commit may go by date alone too.

**Left open,** and [since fixed](erasures-and-dates.md). By reading: while the ledger awaits `confirm-time`, batches carry no time, so an unlisted node that returns just then still drops the later wins.
