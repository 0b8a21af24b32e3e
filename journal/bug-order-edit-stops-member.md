# A new budget on an order stopped a member for good

**Found by** an independent tester, which was a model, with `pacing_order_edit_stops_member_for_good`. Orders on two shards were given a total budget. Two or three of 144 members never bid again, with nearly all their money free.

**Cause.** Such an edit leaves each shard no share until the next round. A member whose turn came meanwhile found nothing to grant, and rested until its own books changed. The round changes only the group's book. `GroupMoney` was meant to wake the members, but it samples the group up to 2 s apart, and wakes them only if it sees more money than before. If the whole dip fell between two samples, and the new share was a little lower, it saw nothing.

**Fix.** A resting member remembers what it could be granted at its last turn, and rests only while that has not risen. This compares levels, so no change can be missed, whatever caused it: a round, a cut, a joining, deferred wins or another member's lapse.

**Rejected.** Waking the members from `GroupBook.divide` would mend this case and leave each other cause to be found. A limit on the rest would make the stop as long as that limit, and give turns to every spent campaign.

**Test.** The script is a race. `PacerTest.aMemberWhoseTurnCameWhileItsOrderHadNoShareGetsMoneyAfterTheNextRound` makes the edit at set times between the samples, and three of its five cases failed first. Our first version used one time, and passed without the fix, because a sample fell inside its dip.

**Cost.** Four times a second the leader reads the free money of each member that rests with an unmet want. Campaigns outside groups pay one comparison. The pacer is no part of the replicated state, so no format is needed.
