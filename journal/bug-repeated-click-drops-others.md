# The repeats of one click got other advertisers' clicks dropped

An independent tester, which was a model, called one click address 15,000 times a second at a bidder whose ledger was 150 ms away. Of another advertiser's 200 clicks, about 60 were counted (`core_repeated_click_drops_others_clicks`).

**Cause.** Each repeat took one of the shard's 2,000 places for a round trip, and nothing bounded a campaign's share. [Keeping events](kept-notices.md) alone would only have moved the trouble, since the repeats would have filled the disk's share in some fifteen seconds.

**Fix.** `OpenEvents` joins a repeat to the click or conversion that is under way, so one address costs the ledger one notice for each round trip. A repeat of one that waits on disk is not kept again. A flood of conversions with new refs is no repeat, so campaigns now have the reserve that audiences had, both among the places and on disk.

We thought of remembering the ledger's answers too. But a shop sends its conversions again after a restore, and a 204 from memory would then be false. Sifting repeats at the leader was not needed once each bidder sends so few.

**Tests.** `KeptNoticesTest` has the repeats and the flood of refs.

**Cost.** A look-up under a short lock for each click and conversion, and up to 20,000 remembered events, of about 500 bytes each, during an outage.
