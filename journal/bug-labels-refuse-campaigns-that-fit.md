# Names and labels got campaigns refused that every bidder could hold

**Found by** an independent tester, a model, in a review of [the bidders' own count](bug-campaigns-end-bidders.md).

**How it showed.** A bidder of 256 MiB had 17,000 campaigns, each with 100 sites and ten labels, and counted a need of 230 MiB. An import of 250 more, which take 2 MiB, got 507 for a need of 260.

**Cause.** To see how far a bidder lags, `BidderRoom` compared the size of the offers that it has with the shards' usage. That also counts names and labels, which no bidder is given. So a bidder that had everything seemed to lag for good, and its count was multiplied by up to five.

**Fix.** It compares offers with offers.

**Test.** `FullShardTest.aBidderThatHasEveryOfferIsNotTakenToLackTheLabels`, which failed first with a need of 2,100 MiB for 500. Our first version passed without the fix, since the test's replicas lag until they are told to catch up. It now also checks that a bidder that does lag gets the edit refused.

**Cost.** None. The labels of the edit at hand still count as if bidders got them.
