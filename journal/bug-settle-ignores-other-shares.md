# After `ledger settle`, another shard charges an order's money a second time

**Found by** an independent tester, a model.

**The promise.** An order's daily budget is never overspent on any number of shards, and `ledger settle` keeps within it (`docs/orders.md`).

**How it showed.** `ops_settle_ignores_other_shares.py` repeats it. An order has $20 a day, and a member in each of two shards. A restore two days later lost its raise. One member's $20 of wins were sent again. When the restore's wait was over, `ledger settle` with no file charged them all. The other member's wins came 5 s later, and $10 of them were charged too, so the day had $30 with no budget stated. When all the wins came before the command, it had $20.

**Cause.** `GroupSettlement.ceilings` gives a shard all that the others have not yet committed, and takes nothing from their shares. Rounds would lower those, but `GroupBook.balance` has no line for a day before yesterday. So the other shard keeps the backup's share, and `Charges.chargeUnheld` spends it.

**Relatives.** From the code, wins of long billing windows and spooled wins can come as late.

**Fix.** [Deferred wins](bug-share-passes-for-budget.md) had landed meanwhile, and their rounds cover a week. Our test already passed at two days, and failed at nine, with $29 charged of $20.
From format 8 a ceiling also caps the shard's share of a day before yesterday. The command first sends the other shards a ceiling of nothing, so each keeps only what it has committed. A later win there waits for a round, or is written off for the next `ledger settle`.
Opening a round to take those shares was rejected. It leaves a shard the part that its write-offs stand for, which a late win may spend.

**Tests.** `GroupSettlementTest.anotherShardDoesNotChargeTheSameMoneyLater`.

**Cost.** One more entry for each pair of shards. A ledger that the last release restored has the cap only after `ledger upgrade`.
