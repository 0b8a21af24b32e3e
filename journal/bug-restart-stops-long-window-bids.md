# A bidder that starts under requests in a long window never bids in that window

**Found by** an independent tester, a model. 996f03a2 has it too.

**Promise.** From about half a second after a campaign first matches in a window at a bidder, it bids there (W15). An ordinary restart needs no operator (R39).

**How it showed.** `ops_restart_stops_long_window_bids` restarts a bidder with 2,000 campaigns while an exchange with a `billing_window` keeps sending. Once the bidder was ready, 20 of 20 funded campaigns made no bid in 15 s, at the first restart of each of three runs.
If the requests begin only once it is ready, all bid. With seven campaigns, 4 of 10 restarts showed it, and the two that were watched for 100 s did not recover. The no-bid's reason is `no_funded_match`, and the funnel blames the wait for money.

**Cause.** This is from reading. A window's first request makes its hints with `FundedSlots.untried`, which marks only the slots that are indexed by then. The wallet has already announced the others, when that window had no hints, and `FundedSlots.indexed` does not mark them.
Only a miss opens a long window's slice, and an unmarked campaign is never tried, so it never misses. It stays out until its ordinary slice is announced again. A campaign that has only long traffic, as video may, gets no such news.

**Relatives.** A window's first request could in the same way meet an import that is being indexed. A load balancer that sends nothing before `/readyz` passes avoids only the case of a start.

**Fix.** `FundedWindows.indexed` marks a campaign in every long window, which covers imports too.

**Test.** `FundedSlotsTest.aCampaignThatWasAnnouncedBeforeAWindowOpenedAndIndexedAfterIsTriedThere`, which failed first.

**Cost.** An edited campaign with no money is refused once more in each window.
