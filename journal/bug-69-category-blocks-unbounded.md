# Bug 69: category blocks took 54 ms for a small request, and bids waited behind notices

**Found by** an independent tester, which was a model, with `auction_category_blocks_unbounded`.

**Cause.** Every campaign compared each of its blocked categories with each of the page's, and was counted as four units of work, so the clock was first read after 1,500 of them. `bcat` and `acat` had the same product, for each creative.

**Fix.** A request's list remembers its answer for each category, so 2,000 campaigns with one block list cost one set of comparisons. Those that are made count as work.

**Test.** `CostlyCampaignsTest.comparingCategoriesCountsAsWork`, which failed first.

**Cost.** Two bitmaps to clear for each list that is looked up.

## Bids behind a flood of notices

**Found by** another tester, also a model, with `outside_bid_waits_behind_notices`. On connections that had once carried a win, ten bid requests got 204 after 480-1,280 ms.

**Cause.** A connection was judged by its last request, and set aside unread behind every flooding one.

**Fix.** An idle connection is read for 4 KiB before it is set aside. If that starts with a bid request that shows a key, it is served. Otherwise the bytes wait in its reader, with their date.
It gets one such look for each rationed read, and none while half the memory for connections is in use, so a flood gains nothing. `MSG_PEEK` would be simpler, but sees nothing through TLS.

**What the first fix missed.** A bid request whose head was read in the usual way was still set aside for its body. Our own test found it over HTTPS, in one run of two. The head now decides.

**Tests.** `HttpListenerTest.anUrgentRequestDoesNotWaitForWhatItsConnectionCarriedBefore`, which failed first, and the two after it. The script's ten requests now get bids in 1-12 ms.

**Cost.** A notice that is looked at has its token checked twice.
