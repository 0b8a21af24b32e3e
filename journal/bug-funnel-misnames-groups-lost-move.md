# A funnel gives the wrong wait for a group's lost move

It was [fixed later](bug-small-false-answers.md#a-funnel-named-the-wrong-wait).

**Found by** an independent tester, a model, in the [fix for a group's lost move](bug-restore-loses-zone-move.md#orders-and-advertisers).

**Promise.** A funnel lists what stops its campaign.

**How it showed.** A restore lost a member's move east, and its wins came under the next date. The order's other members rightly got no money. One on the same shard showed `wrong_date`.
One on another shard showed only `restored`, which says that the wait takes a win window and up to 25 s more. That had passed, and the wait lasts until the order's midnight.

**Cause.** `GroupBook.demand` reports the wait to other shards as one for lost bids, and `Diagnosis` has only that wait's text for it.

**A possible repair.** Have the text of `restored` name this wait too, or report it apart.

**Script.** `admin_funnel_misnames_groups_lost_move`.
