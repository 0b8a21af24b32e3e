# A restore that lost a move east billed two budgets in one real day

**Found by** an independent tester, which was a model. It saw this once, with no control.

**How it showed.** `ops_restore_loses_zone_move.py` repeats it: 20 open bids took a day's whole budget, and the restored campaign made 20 more. With the move in the backup it made none.

**Cause.** The restored books began their day in the old zone, one date behind the lost books. The move, made again, waits for that day's end. The open bids' wins went to the later date, which `RealDay` took to have begun, so the earlier date's budget was all free.

**Fix.** A campaign gets no money while it is on an earlier date than one that lost books have bid on, and that has begun in its zone. It goes on at the old zone's midnight, with what the later date has left.
Granting the earlier date what the open bids leave was rejected, as the later date would grant that again on the same real day.

**Test.** `MovedDayTest.aMoveThatARestoreLostOpensNoEarlierBudgetBesideTheOpenBids`, which failed first. The script passes.

**Cost.** That campaign does not bid for up to the distance of the move.

## Two more forms

| Form | Charged of $10 | Fix |
|---|---|---|
| The wins come in time, and nobody makes the move again. The later date had not begun in the campaign's zone, so the rule missed it. | $7, and $10 more was granted | A date counts as begun if it had in any zone by the restore. |
| The wins come after the restore's wait, when the earlier date's budget has been bid. They found the later date's budget free. | $17 | Such a win is charged only if one budget covers both dates. The rest is written off as `restore`, as it is without a move. |

We had thought that the second needs notes at the bidders. It does not, since those wins are late, and no money is held for a late win with or without a move. `ledger settle` can still charge them to their own date.

**Tests.** Three cases in `MovedDayTest`, which failed first.

**Cost.** A flag in `Restore` and in snapshots, `LOST_MOVES`. Lost bids of a false date that is one day ahead look the same, and stop their campaign until midnight too.

## Orders and advertisers

The rules above went by each campaign's own days, so a group's daily budget still opened twice, through its other members.

| Form | Of an order's $10 | Fix |
|---|---|---|
| One member's wins of the later date come in time. Another has none. | $7 was charged, and $10 more granted | A group with a daily budget gets no money while any member waits for such a date. |
| The other member is on another shard. | $7, and $5 more | The shard reports that as a wait for lost bids, which rounds already tell the others. |
| The wins come late, when another member has spent $6. | $13 was charged | Such a win is charged only if its shard's share of the earlier date covers both dates. |

**Tests.** Three in `GroupTest`, which failed first with those figures. No script shows these forms, and the simulator does not check them.

**Cost.** The whole group stops until its midnight. On several shards, a late win may be written off as `restore` though another shard's share is unspent, and `ledger settle` then charges it. The rule for late wins is part of `LOST_MOVES`.
