# After a restore, one missing profiles node stops capped bids everywhere

**Found by** an independent reader, a model, as the price of [an earlier fix](bug-restore-undoes-erasure.md).

**Cause.** The restored ledger fed no store until every region had handed in its erasures.

**What must wait.** An erasure is confirmed once one profiles node has it, so a missing node may have the only copy, for any user. Targeting a list could then reach an erased user. Only confirming at several nodes would avoid that wait, and a lost region would then stop erasures.
But a win or a block that should have been erased only holds back a bid, which the wait held back too.

**Fix.** Stores are fed at once. Batches and seals say that erasures may be missing, and bidders then refuse only the campaigns with `audiences`.

**A trap on the way.** A store that is level takes each new erasure to follow all its wins. One that is handed in late does not, and would have lifted caps. So no store is level while erasures are awaited.

**Tests.** `ProfileRulesTest.whileErasuresMayBeMissingOnlyTargetingWaits` and `FeederFaultsTest.anErasureThatIsHandedInLateSparesLaterWins`. The script `users_restore_waits_for_other_region` runs it on real processes.

**Cost.** A flag at the end of a batch and of a seal. Until the missing node is back, another region's store may hold an erased user's counts and lists, and uses them only to withhold bids.
