# A joining stopped its order late, and its repeat was confirmed at once

**Found by** two independent testers, which were models, with `money_repeated_joining_overspends_order`, `money_joining_cuts_late` and `admin_joining_cuts_late`.

**How it showed.** A campaign that had spent $100 joined an order of $100 while a link was cut. The call got 503, its repeat got 200, and the order was then charged $137. In an election or on slow disks, the other members bid for 4 to 6 s after the joining's arrival.

**Cause.** A joining can be a cut of the order, but it was handled as an edit of one campaign, and only that was embargoed. The call waited for the other shards only if it had itself changed the order, which a repeat has not.

**Fix.** `Joining` embargoes the order in every shard before the write, as an edit of the order does. It holds that until the shares allow for the new member, and then ends it with an empty entry in each shard. Whether to wait now depends on the state: the campaign lacks the order, or a shard has taken more than its share and no round has settled that. Imports use the same test. A joining counts as a cut, so it is refused unless a majority has its embargo promptly.

The tester suggested waiting for the order of every campaign that is written. But each `PUT` of a member names its order, and a pause would then need every shard's leader. The node's own replicas are enough to show that nothing is pending: one that has the joining also has its mark on the shares.

**What failed on the way.** Our first version took any unsettled order for a pending joining, and every edit unsettles one. A further tester raised a budget again and again. A `PUT` that paused a member then got 503 after 11 s, and stopped the other members for as long. It also embargoed orders that have no budget. `aMembersPutWaitsForNoEditOfItsOrder` and `aJoiningEmbargoesNoOrderThatHasNoBudget` cover both.

**Tests.** `GroupsTest.aJoiningEmbargoesItsOrderInEveryShardBeforeItCommits` and `theRepeatOfAJoiningWaitsForTheOtherShardsToo`, alone and in an import. All failed first. The simulator's joinings don't go through the admin API, so it does not time them from their arrival.

**Cost.** On one shard a joining takes one more commit. A slow joining pauses the order's members even if money is left. A member's `PUT` waits for one round if a cut or a new budget has just left a shard above its share. No format changes.
