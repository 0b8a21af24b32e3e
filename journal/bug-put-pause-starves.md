# Top-ups kept out a PUT that paused the campaign

**Found by** an independent tester, which was a model.

**How it showed.** While a tool topped a budget up four times a second, a `PUT` that paused the campaign from another region got 503 after 20 s, and the campaign went on bidding.

**Cause.** The fix for given-up requests made a whole campaign conditional on the version that was read. A write that loosened dropped the condition on its second try, but one that only restricted never did, because its sender was never checked.

**Fix.** Once overtaken, any write overrides if its sender is surely waiting. If not, one that only restricts becomes a patch of the fields that it tightens, which a top-up cannot make stale. Rows of an import take the same way.
Checking such a sender as strictly as one who loosens was rejected: it would drop the pause of a client that has closed.

**Test.** `RacingEditsTest.topUpsKeepOutNoPutThatPauses` and `topUpsKeepOutNoRowThatPauses`. No test covers the overtaken `PUT` whose sender has left.

**Cost.** An overtaken `PUT` still takes a read and a second commit, and is held meanwhile.
