# A pause or cut that also lowered the price was dropped

**Found by** an independent tester, which was a model.

**How it showed.** A client that shut its sending half got 503 for a lower `bid_cpm`, and for a pause or budget cut that came with one. The last release made them all.

**Cause.** The fix for given-up requests knew only budgets and status as restrictions, and took any other change for one that could undo a cut.

**Fix.** `Limits` holds all four settings that hold a campaign back, the price too, and every comparison goes through it.

**Test.** `GivenUpEditsTest.aPauseWithALowerPriceIsMadeThoughItsSenderDoesNotWait`.

**Cost.** A given-up price cut can now lower a later raise, as a budget cut can.

**Still open.** A client that half-closes gets 503 for a raise, a resume or any change of targeting, and an import ends when its client leaves. A node cannot tell such a client from one that gave up during a short freeze.
Letting an import go on against the versions that it had read was rejected. Someone who interrupts a wrong file and imports the old one has its rows confirmed as unchanged, and the wrong file would then overwrite them.
