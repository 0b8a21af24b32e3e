# A joining pauses an order that has no budget

**Found by** an independent tester, a model, with `admin_joining_pauses_unlimited_order`. G27 allows a joining to pause members for about a second, but these bids are lost for nothing.

**How it showed.** On two shards in three regions, 15 campaigns joined an order with no budget, one after another. Its member bid on 107 of 135 requests. With 996f03a2 it bid on all 159.

**Cause.** `Joining.begin` embargoes the order in every shard, though no joining can overdraw one that has no budget.

**Suggested fix.** Leave the embargo out for such an order, and look again after the write, in case the replica lagged.

**State.** Fixed, with a unit test. The script passes.
