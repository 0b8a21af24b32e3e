# A given-up budget cut undid a confirmed price cut

**Found by** an independent tester, which was a model.

**How it showed.** A form sent a lower budget and the price as it stood, to a node that froze. Its sender gave up and had a far lower price confirmed elsewhere. The node woke and put the old price back.

**Cause.** Against the woken node's old replica the patch only restricted, so its sender was not checked. The books would have refused it for loosening a budget or the status, but did not look at the price.

**Fix.** Each write carries a `Guard` with the limits that it was planned against, the price among them. The books refuse it if it loosens one that may have been set since.
The earlier rule went by the version alone, so a write to any field delayed a raise. One write to another field no longer does. Two or more still do, since they could have changed a setting and put it back. A version for each field would be exact, but adds state to every campaign.

**Test.** `GivenUpEditsTest.aCutThatRepeatsThePriceUndoesNoLaterPrice` and `RacingEditsTest.aWriteToAnotherFieldDelaysNoPatch`.

**Cost.** About 25 bytes a write in format 6. A higher price that races can take a second commit. Before format 6 the books check nothing.
