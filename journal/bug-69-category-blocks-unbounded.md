# Bug 69, first half: category blocks took 54 ms for a small request

**Found by** an independent tester, which was a model, with `auction_category_blocks_unbounded`.

**Cause.** Every campaign compared each of its blocked categories with each of the page's, and was counted as four units of work, so the clock was first read after 1,500 of them. `bcat` and `acat` had the same product, for each creative.

**Fix.** A request's list remembers its answer for each category, so 2,000 campaigns with one block list cost one set of comparisons. Those that are made count as work.

**Test.** `CostlyCampaignsTest.comparingCategoriesCountsAsWork`, which failed first.

**Cost.** Two bitmaps to clear for each list that is looked up.
