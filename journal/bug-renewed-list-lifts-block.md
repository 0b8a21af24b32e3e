# A blocked list that is renewed in time can lift its blocks

Found by an independent tester, a model. It was a regression, as 996f03a2 passes.

**Promise.** U33: `blocked_audiences` refuses a listed user. U29: the old list holds until the new one is in force.

**How it showed.** `users_renewed_list_lifts_block` renews a list 18 s before its `ttl` ends, while the profiles node is frozen. One user is in both lists. The node went on after the old end. While it loaded the 300,000 new ids, that user got 1,618 bids in 2,220 requests. With an old `ttl` of an hour, the user got none.

**Cause.** `Catalog.at` turned a replaced list into `Audience.EXPIRED` at its end. The seal then vouched for an empty audience, though the ledger's audience was never empty. That is safe for targeting, and lifts every block.

**Relatives.** No fault is needed. A renewal of 500,000 ids, answered 4 s before the old end, gave the user 289 bids in 660 requests.

**Fix.** Such an audience leaves the catalog until its successor has loaded. A list that the feeder saw expire before it was replaced stays empty meanwhile.

**What we had missed.** [The earlier fix](bug-replaced-list-outlasts-ttl.md) thought only of targeting, and its test asserted the empty list.

**Tests.** `FeederTest.theOldListEndsOnTimeAndItsAudienceIsThenUnknown`, which replaces that test and failed first, and the script.

**Cost.** From the old end until the new list has loaded, a campaign that blocks the audience bids on no user with an id.
