# Bids kept the old date for a moment after `confirm-time` had returned

**Found by** a review of the books' dates, and traced by an independent tester, a model.

**How it showed.** With a bidder 150 ms away, 9 of 634 bids that were asked for after the answer were booked to the old date.

**Cause.** A bidder dates its bids by the time that came with its permit, and the call returned as soon as its entry was applied.

**Fix.** If the confirmation moves a shard's time by over 2 s while it has leases and does not await the time, the call waits until the older permits have ended. The tester suggested one permit's 1.5 s. That is too short for a broker that has lost the leader, which may give permits for 5 s after its last renewal.

**Test.** `known_k26_bids_keep_old_date_after_confirm_time.py`.

**Cost.** Such a call takes 6.5 s longer. The usual one, after a power cut, does not. Nor does a second call that finds the time already set, even while the first is waiting.
