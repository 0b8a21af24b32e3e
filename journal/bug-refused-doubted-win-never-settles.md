# A refused win with a doubted price is deferred again and again

**Found by** an independent tester, a model.

**Promise.** A notice past the horizon gets 410 (R14). One that its shard's share of a group's budget can't cover waits for about a second, and gets 503 only while a shard has no majority (`docs/orders.md`).

**How it showed.** On two healthy shards, an order of $10 made 20 bids of $1. Their notices came past the horizon, at a doubted price. After 15 s of retries 11 still got 503, and the bidder's spool had not drained 20 s later. At the price that was bid, all 20 got 410. In another run, a drain then ended with "Uncommitted wins remain in the data folder". The script is `money_refused_doubted_win_never_settles`.

**Cause.** `RefusedBills.add` stores the win's cost with its doubted part added. `isNews` then takes the same notice for a cheaper unpriced one, by `RecordedWin.isRepricedBy`. So after a round has concluded the win, its bidder's next copy is news again, and `Outcomes.defers` defers it for as long as the order has no room for its whole bid. Both rules are new in format 8.

**Relatives.** From reading: an unpriced notice with a smaller multiplier than its bid's does the same.

**Fix.** An unpriced win counts for its whole bid whatever it states, so a cheaper unpriced notice is no news to `RefusedBills`. Only a believable price is.

**Test.** `DeferredWinsTest.aNoticeIsDeferredOnlyUntilItsFirstRound` has each kind of win, before and past the horizon. The tester's case failed first.

**Cost.** None.
