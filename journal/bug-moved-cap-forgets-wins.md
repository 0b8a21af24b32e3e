# A cap that moves to the order forgets its wins, until the store is rebuilt

**Found by** an independent tester, a model.

**Promise.** A group's cap counts the wins of all its members, and only open bids can pass a cap (U19, R36). The manual excuses only a campaign's first cap, whose earlier bids named no user.

**How it showed.** A user filled a campaign's cap of one a day. The same cap was set on its order, and then taken off the campaign, so one applied at all times. The user got 40 bids in 40 requests. After a restart of the profiles node, the same user got none. So two regions can disagree, by when each was last rebuilt. The script is `users_moved_cap_forgets_wins`.

**Cause.** `CappedWins.read` files each win under the caps that its campaign has when the row is fed. A cap with another key that comes later gets none of the earlier rows, though they name their user.

**Relatives.** From reading: a capped campaign that joins a capped order, and a win that is fed while its cap is briefly removed.

**Fix.** `Counters` files every win that names a user under its campaign, order and advertiser, whether or not each has a cap yet. An owner with no cap keeps 100 wins of a user at most. Feeding the log again at each new cap would be exact, but would stop all capped bids meanwhile.

**Tests.** `CountersTest`, and the script.

**Cost.** A win takes up to three entries of 16 bytes in a profile and in the feed, where it took one. We did not measure the feed.

**Left open.** Wins from before a campaign joined an order count there only after a rebuild.
