# A restore that lost a move east billed two budgets in one real day

**Found by** an independent tester, which was a model. It saw this once, with no control.

**How it showed.** `ops_restore_loses_zone_move.py` repeats it: 20 open bids took a day's whole budget, and the restored campaign made 20 more. With the move in the backup it made none.

**Cause.** The restored books began their day in the old zone, one date behind the lost books. The move, made again, waits for that day's end. The open bids' wins went to the later date, which `RealDay` took to have begun, so the earlier date's budget was all free.

**Fix.** A campaign gets no money while it is on an earlier date than one that lost books have bid on, and that has begun in its zone. It goes on at the old zone's midnight, with what the later date has left.
Granting the earlier date what the open bids leave was rejected, as the later date would grant that again on the same real day.

**Test.** `MovedDayTest.aMoveThatARestoreLostOpensNoEarlierBudgetBesideTheOpenBids`, which failed first. The script passes.

**Cost.** That campaign does not bid for up to the distance of the move. Until a win of the later date comes, nothing tells the books of it, and they spend the earlier date's budget as they do any that a backup shows as unspent.
