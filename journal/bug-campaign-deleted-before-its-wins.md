# A campaign could be deleted while its wins might still come

**Found by** independent testers, which were models, with `money_deleted_on_day_of_its_bids` and `ops_restore_lets_bidding_campaign_be_deleted`.

**How it showed.** A campaign's only bids were hidden by a bidder's death or by a restore. `DELETE` got 204 and set its budget to zero, so all their wins were written off.

**Cause.** `whyNotDeletable` went by the money that a day shows as bid. That figure serves the pacer, so it leaves out what a dead bidder held. A backup lacks the later bids altogether.

**Fix.** A day whose money has lapsed counts as one with bids. A campaign of the backup stays until a horizon after the restore and after its long windows.

We first planned a stored flag on each day that had forfeited money. None is needed: a deletion already waits until nothing is held, and by then forfeited money shows as lapsed.

**Test.** `DeletionTest`, all of whose cases failed before the fix.

**Cost.** It needs format 8. A campaign that never bid, but whose standing money was on a bidder that died, now waits for that day to be final.
