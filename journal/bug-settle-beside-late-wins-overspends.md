# `ledger settle` overspends an order while another shard takes late wins

**Found by** an independent tester, a model.

**The promise.** An order's budget is never overspent on any number of shards, and `ledger settle` keeps within it (`docs/orders.md`).

**How it showed.** `ops_settle_beside_late_wins_overspends.py` repeats it, with no fault after the restore. An order has a member in each of two shards, and a restore lost its raise. One member's 50,000 wins, worth $100, were written off. The operator set the order to $100. After the restore's wait, an exchange sent the other member's wins again at $20 a second, and `ledger settle` ran meanwhile with no file. The order was charged $116.00 in one run and $104.50 in another. When the command ran after those wins, it was charged $100.00.

**Cause.** `GroupSettlement.ceilings` reads what the group has left once for each shard, before the scan of that shard's win log, and reserves none of it. `Division.ceilings` offers the same money to the other shards' deferred wins, since it goes by charged and held money and leaves write-offs out. Both are charged. The gap lasts for the whole scan and one commit for each 1,000 wins, so it is longer across regions.

**Relatives.** [The earlier fix](bug-settle-ignores-other-shares.md) covers only wins that come after the command. From the code, any deferred win will do, such as a late one or one after a final loss. New grants are safe, as they count write-offs. A `Conclude` that is on its way when the command starts can also spend what the command then charges.

**Fix.** The command first puts a hold on the groups in the shard that it will charge. That shard then withholds its balance after `Divide`, so no round of theirs is concluded, while shares still move. It then ends the rounds that are under way in the other shards, and only then reads the ceilings.
The hold lasts 10 s, so a command that dies blocks little. A shard that has since let a round through refuses the next batch, and the command holds and reads again. Safety thus rests on no timing.

Counting the write-offs as deferred, as the tester suggested, was rejected: rounds know no stated budget, and no day older than a week. Only refusing a batch after any round would starve the command, as late wins start four rounds a second.

**Test.** `GroupSettlementTest.norWhileTheCommandRuns` failed first, with and without a stall that outlasts the hold.

**Cost.** Format 8, which deferred wins need too. Two more commits for each shard, and the groups' deferred wins wait meanwhile.
