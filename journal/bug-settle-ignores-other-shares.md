# After `ledger settle`, another shard charges an order's money a second time

**Found by** an independent tester, a model.

**State.** Open.

**The promise.** An order's daily budget is never overspent on any number of shards, and `ledger settle` keeps within it (`docs/orders.md`).

**How it showed.** `ops_settle_ignores_other_shares.py` repeats it. An order has $20 a day, and a member in each of two shards. A restore two days later lost its raise. One member's $20 of wins were sent again. When the restore's wait was over, `ledger settle` with no file charged them all. The other member's wins came 5 s later, and $10 of them were charged too, so the day had $30 with no budget stated. When all the wins came before the command, it had $20.

**Cause.** `GroupSettlement.ceilings` gives a shard all that the others have not yet committed, and takes nothing from their shares. Rounds would lower those, but `GroupBook.balance` has no line for a day before yesterday. So the other shard keeps the backup's share, and `Charges.chargeUnheld` spends it.

**Relatives.** From the code, wins of long billing windows and spooled wins can come as late.

**Suggested fix.** Let rounds cover every day that a member still has open, and have the command run one before it charges.
