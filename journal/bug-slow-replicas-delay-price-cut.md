# A confirmed price cut could take over 2 s if the replicas were slow

**Found by** a reader, a model, in the stated cost of [bug 80](bug-80-slow-ledger-refuses-edits.md). Nobody has shown it on real processes.

**Cause.** An edit that cuts nothing may wait for a late embargo. Only a lower budget or a stop counted as a cut, though any single edit is promised to hold in 2 s.

**Fix.** A lower price, and any other change of the offer, now needs a prompt embargo or gets 503. A higher price or budget still waits, as a late one allows no bid that the edit forbids. Refusing those too would bring bug 80 back.

**Test.** `GroupTest.soMustACampaignsLowerPriceOrChangedOffer` failed first. `QuorumTest.aCutIsRefusedByAMajorityThatAnswersLate` shows what follows from it.

**Our mistake.** The first version compared the offers of every write. A patch of a budget or price carries an offer with no creatives, so [every raise counted as a cut](bug-slow-ledger-refuses-raises.md). Our test's campaign had no creatives to lose.

**Cost.** Such edits are refused while a majority takes over 0.34 s to answer. An edit of the price copies its offer once more.

**Relative.** A replica that lagged behind a raise [took a later cut for a raise](bug-lagging-replica-takes-cut-for-raise.md).
