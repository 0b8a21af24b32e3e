# An import made steep raises over fresh cuts

**Found by** an independent tester, which was a model.

**How it showed.** Without `--yes`, an import raised a price from 0.01 to 2.10, and a budget from 0 to 1,000. Both had been cut while it ran.

**Cause.** Steepness was checked only in planning. A row was planned again only if it yielded, which a price never did, and no row did in a second round.

**Fix.** Under `refuse_steep_raises` the books make the same test on each row as they apply it, in every round. A refused row is planned again, which gives the 409.
Naming the version in every round was rejected, since a stream of small edits would then keep the row out.

**Test.** `RacingEditsTest.aPriceThatACutHasMadeSteepIsRefused`, `aRaiseThatASecondCutHasMadeSteepIsRefused` and `smallCutsKeepOutNoCarefulRaise`.

**Cost.** It needs format 6.
