# A win that comes while the ledger waits for the time is backdated, and misses its cap

**Found by** an independent tester, a model. It was a regression, as 996f03a2 passes the script.

**Promise.** A cap counts each win within 2 s of its 204, from the time of its notice (R36, U16, U18). A ledger that waits for the time takes wins (L30).

**How it showed.** In `ops_awaited_time_backdates_capped_wins`, the machines boot after an outage of three hours, and every clock is right. A timely win of a long window comes before `ledger confirm-time`.
Six seconds later, under a cap of one an hour, its user got 22 and 23 of 40 bids in two runs. The win log keeps a `notice_time` that is three hours early. A win after the confirmation had the right time, and stopped all bids.

**Cause.** `UserFeed.answer` checks `isSet` but not `awaitsTime`, so seals go on with the time at which the outage began. `ClockCorrection` takes that for the truth, and `NoticeEndpoint` moves the notice back by the whole outage.
A bidder that has just started does so at once. A longer cap ends early by that much.

**Relatives.** [A list's `ttl`](bug-confirm-time-ends-new-list.md) suffers from the same stale time.

**Fix.** Seals have no time while the shard awaits it. Such a seal also ends a bidder's correction, which it may have taken from a seal of the moment before the wait began.

**Tests.** The script, and `ClockCorrectionTest.booksThatAwaitTheTimeEndTheCorrection`.

**Cost.** Each bidder goes by its own clock during the wait.

**Left open.** From reading, books that are behind and do not wait, as after a suspension, still date wins early until the time is confirmed.
