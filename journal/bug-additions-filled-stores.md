# One advertiser's additions filled a store, and stopped everybody's caps

**Found by** an independent tester, which was a model.

**How it showed.** 150,000 pixel calls filled a Redis of 6 MB, and 0 of 100 new users then got another advertiser's capped bid. Two million posted ids did the same to a profiles node that was its own store.

**Cause.** Wins and additions came in one batch, which a full store refused whole, so it was never sealed again. Nothing told the ledger of a store's room. And each call without a cookie made a member, whom no bid request could ever name.

**Fix.** `Room` fits each batch to the store's memory, of which the last tenth is for wins. From four fifths on, each live list gets an 80th, so a flood leaves room for quiet lists. An addition that does not fit is dropped, and its date is kept in the store's `Progress`, in the same write as the row that passed it. Until that date has expired, the catalog says that the list lacks members, so no block is lifted. The node's report gives the ledger the audience's `warning`, and a 507 for further files. The pixel redirects a new browser to itself once, and adds it only if the cookie comes back.

**What was tried.** The date first went into the catalog, whose digest would then have changed with each batch, and sent every bidder to fetch it. Dropping the largest list of a batch fails too, since a quiet list is the largest of a batch that has no other.

**Tests.** `CrowdedStoreTest`, `LiveAudiencesTest` and `PixelEndpointTest`. `users_pixel_flood_stops_others_caps` now sends a new cookie with each call, since the redirect alone would pass it, and gets 100 bids of 100. In `users_additions_end_profiles_node` the fifth file is refused.

**Cost.** Lists get nine tenths of a store, and additions about four fifths. More memory no longer brings the dropped members back without a rebuild. A browser's first pixel takes two calls. A profiles node of an earlier build does not read the mark, so flush a store that has one before going back.
