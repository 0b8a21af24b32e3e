# Campaigns that were accepted ended every bidder, and again at each start

An independent tester, which was a model, found this with `limits_site_lists_end_bidders` and `limits_large_campaigns_end_bidders`. Imports that passed the check of the bidders' heaps ended a bidder of 614 MiB: 2,800 campaigns with 5,000 sites each, or 160 campaigns of 2 MB. Every bidder holds every campaign, so all of one size end together, and no restart helps.

## Causes

The ledger estimated a bidder's need from the stored size alone, and a bidder believed whatever it was given.

- A targeted site is stored in about 14 bytes. It takes 8 in the row, 24 in its layer, and 32 more while that layer is built anew.
- A row of just over 2 MiB takes a whole page of 4.
- The exclusions made a list for each key that block lists share, with no bound.
- Only small definitions counted against the queue's limit, and removed rows could leave pages half dead.

## Fix

A third estimate would be wrong again for the next kind of campaign, so the bidder now counts.

- `Room` adds up the real pages, each campaign's postings and factors with the copies that a rebuild makes, and the models. A campaign or model that does not fit is skipped, logged and counted, and the bidder goes on. An edit that does not grow always fits. Large campaigns leave room for usual ones.
- What only saves time has a share of what is left. The exclusions stop filing at that, and dead rows are compacted when they pass it.
- No more definitions are fetched while 16 MiB of them wait.
- A bidder reports the heap that it would need, and the stored size of what it has seen. The ledger refuses by the greater of that count and its estimate. A bidder lags behind an import, so what it has yet to see is taken to be like what it has, for up to four times as much again.

We first thought of counting list entries in the books, as the tester suggested. The books keep offers as bytes, so that needs a new replicated figure, and it is still an estimate. We also thought of giving each large row an array of its own, but an address has room for only 4,096 pages, which would have cut the limit of 16 GiB to 2.

The first unit test failed for a reason that we had not foreseen: a growing index made a page of 2.5 MiB, which the collector rounds up to 4. Such a page is now made whole.

## Tests and cost

The scripts now get 507 after 1,200 and 100 campaigns, and the bidder goes on bidding. `CampaignIndexerTest` and `FullShardTest` have the cases, which were written with the fix, since they use its new figures. The request path is unchanged.

- The first import of a new kind can still be accepted before any bidder has counted it. Its last campaigns are then skipped.
- A skipped campaign is tried again only at its next edit, or when the bidder restarts. The funnel does not name this cause; the metric, its alert and the log do.
- A fleet of long lists may get 507 for a large import of plain ads, which passes if it is sent in parts.
- The count allows for a rebuild of all postings at once, so it is stricter than the heap was. A second tester found that 1,600 campaigns of 5,000 sites ran in 614 MiB before, and that 267 of them are now skipped. At about 2,100 the old build ended. The changelog has the step.
- An edit that shrinks the stored size and grows the heap, as when ads are traded for lists, gets no 507, and may be skipped.
- Brokers and ledger nodes still do not count their own heaps.
