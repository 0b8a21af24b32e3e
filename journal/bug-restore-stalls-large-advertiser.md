# After a restore, one long bid and a large advertiser stall the whole shard

**State:** Open. **Found by** an independent tester, a model.

**Promise.** After a restore only a campaign that used a long billing window waits for that window. The others bid again after the win window and 25 s.

**How it showed.** In `lab/bug-scripts/ops_restore_stalls_large_advertiser.py`, an advertiser with a total budget has 20,000 campaigns. Another advertiser's campaign bids once with an `exp` of an hour before the backup.
From 35 s after the restore, under a win window of 5 s, a third advertiser got no bid in 55 s, and a raise of the first one's budget had no answer in 15 s.
If that one bid has the ordinary window, the longest gap between bids and the raise each take 0.1 s.

**Cause,** which a thread dump confirms. `GroupBook.freeNanoUsd` calls `hasWaitingMember`, which goes through all members while `RestoreWait.isOn`. That stays true while any campaign of the shard waits for a long window, which can be 24 hours.
In a group where nobody waits the search never ends early, so every grant and every turn of the pacer costs as much as the group is large. `Membership.needsRecall` does the same for each member when the group is edited.

**Relatives.** `GroupTable.joinOrder` and `GroupBook.demand` make the same search.

**Suggested fix.** Keep a count of each group's waiting members, and work it out again only when the wait changes or a member joins.
