# A slow ledger refuses patches that cut nothing

**Found by** an independent tester, a model. It is a regression, as 996f03a2 passes the script.

**Promise.** An edit that cuts nothing waits for as long as a majority keeps answering ([bug 80](bug-80-slow-ledger-refuses-edits.md)). [The fix for late price cuts](bug-slow-replicas-delay-price-cut.md) says that a higher price or budget still does.

**How it showed.** In `admin_slow_ledger_refuses_raises`, three ledger nodes are 0.45 s apart by round trip. Patches that raise `daily_budget`, `total_budget` or `bid_cpm`, or resume a campaign, each got 503 four times of four. A rename got 200. At 0.1 s all five are taken.

**Cause.** `EmbargoPlan.mayNarrow` compares the write's encoded offer with the stored one. A patch of those four fields carries `Merge.withoutRest`, which has no targeting or creatives. So the two always differ, and the patch counts as a cut.

**Relatives.** From reading, a write that was uploaded in pieces carries only an outline too.

**Fix.** The offers are compared only if the write names `REST`. It costs nothing.

**Test.** `GroupTest.soMustACampaignsLowerPriceOrChangedOffer` failed once its campaign had seats to lose. The script passes.
