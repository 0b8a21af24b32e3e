# An outage dropped clicks, conversions, additions and some wins

An independent tester, which was a model, showed three faults with one cause on real processes.

| Script | Before | After |
|---|---|---|
| `users_dropped_pixel_lifts_block` | Of 2,500 pixels that got 204 during a stall of 2.5 s, 1,105 users later got a bid from the campaign that blocks them | None does |
| `known_k37_short_outage_loses_events` | With the broker down for 30 s, 20 wins were counted, and none of 20 clicks or 20 conversions | All 60 are |
| `known_k11_cut_off_bidder_drops_new_keys_wins` | A bidder that had missed a rotation answered 20 true wins with 503, and kept none | All 20 are on record |

**Cause.** Only verified wins ever reached a disk. `NoticeCommitter.submitBehindWins` gave an event up after 2.5 s, and `NoticeEndpoint` answered a token that it could not read without keeping it. A dropped addition showed only in a metric.

**Fix.** `KeptNotices` writes all of them to a bounded folder, and forwards them. That includes tokens of a newer format or an unknown shard, and clicks and conversions under a key that the bidder lacks. Such a click now gets 503, where it got 403. [The design](kept-notices.md) has the options and the cost.

**Tests.** `KeptNoticesTest` covers a kill, a flood, damage, a failing disk, a full one and a missed key. `LiveAudienceFeedTest` covers the mark of a lost addition, and an addition that arrives hours after its user's erasure. The scripts were the tests that failed first, since the new classes had no earlier form.
