# A shard judged a late win by its own share of an order's budget

**Found by** independent testers, which were models, with `record_write_off_passes_order`, `money_late_win_written_off_beside_free_money` and `ops_restore_writes_off_covered_order_wins`. The first was a known issue.

**How it showed.** One shard wrote off $80 of an order of $100, another then granted $30, and the exchange billed $110. And $12 of late wins were written off while their order had $90 free in another shard. After a restore that happened to timely wins.

**Cause.** A late win is paid from free money or written off, and either way must count before more is granted. A shard decided that alone, and the others heard of it with the next round.

**Fix.** From format 8 such a win is deferred until a round has gathered the group's money. The design and the options come from earlier work of ours that did not land.

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| Start a round at once after a write-off | It shortens the gap and leaves it, and the win stays written off. |
| A leader reads its node's replicas of the other shards before each grant | They lag by a commit, or by any time on a node that is cut off from their leaders. |
| Write the win off, and charge it after the round by a correction | The win is acknowledged while others still grant, and the win log shows write-offs that never were. |
| Hold back the batch's receipts until the round is over | A broker merges all its bidders' wins, so one late win would delay hundreds, and a shard with no majority would stop the wins of all the others. |
| **Defer the one win** | Chosen. |

A notice that would add to the bill more than the share leaves, and that no held money pays for, does not go on record. That covers a win after its window or after a loss, a late price,
and a refusal past the horizon. The books keep it, count its price as taken, and give it the receipt `DEFERRED`. Its bidder asks again every 250 ms, and after its usual patience spools it and answers 503.
To every other rule this is a notice that was delayed on its way.

The next round sees the price among the shard's taken money, so its `Divide` leaves room for it in every shard. Only when all of them have applied that does the third step, `Conclude`, offer the win to the books again.

- **What may be charged** is the budget less all charged and held money, as with one shard. That can be more than any share, since shares also leave room for write-offs.
  So `Conclude` brings ceilings that hold only while it is applied. They are safe although the other shards go on granting: a share is left only if the budget covers all deferred wins beside it.
- **Several shards may have deferred wins** for the same last dollar. Serving them one after another would take a commit for each shard. They are served at once, from an order that each round draws.
  A win that fits the whole but not its shard's part stays deferred, so none is written off for money that another shard then did not use.
- **An order and its advertiser** go into the same round, since a win needs both.
- **A day over six days old** is not divided, since another shard may have forgotten its bill. Only a horizon of that length lets it take a win.
- **The books keep 20,000** deferred wins at most. Any more stay with their bidders.

Two rules are new. One of 3,500 fresh seeds wrote off a win that was deferred between a survey and its round. That round had not divided its day, which an edit at midnight had limited in only one shard. Such a win now waits for the next round. The seed then stalled, which showed that we had left a line out in carrying the design over: a shard did not report on the further days that a round names.

The other is for restores. Backups of different moments may hold the same share twice, so after a restore every win that needs free money waits for the first round.

A further tester then edited an order back to back, and none of ten late wins was acknowledged in 15 s. Every edit ended the open round. Now only one that lowers, adds or removes a budget does, as `aStreamOfRaisesHoldsUpNoDeferredWin` shows. An unbroken stream of cuts still holds such wins up until it pauses. Our first try forgot that ending the round had also told a running snapshot of the change, and half of the simulator's seeds failed.

**Tests.** `GroupTest.aLateWinIsChargedFromAnotherShardsFreeMoneyBeforeThatGrantsMore` and `aWriteOffInOneShardStopsAnothersGrants` failed first, and replace an expected failure. `NoticeCommitterTest` has the bidder's part. The simulator's `LateWinChecks` refuses a write-off that the budgets covered throughout the win's wait. It was wrong on seed 40 of `LATE_BILLS`, where two wins waited for money that covered one, and it expected both to be charged. It now takes off what the same entry charged.

**The simulator had excused some of this.** `GroupChecks` was narrowed four times after seeds failed. Groups now run in the mixed seeds, under these checks:

| It had | Now |
|---|---|
| A grant leaves room for its own shard's write-offs | For every shard's |
| After a restore, charges may pass the budget until a round | No such excuse |
| The wait for lost bids is checked on total sums, in entries with no win | In every entry, by the leased money, which only a grant raises |
| A past day is unchecked if any shard lacks its budget, or the group has none now | It is checked over the shards that have it. A first budget that comes at midnight is only the new day's in a shard that has turned. That shard's bids of the old day were all sent before the cut took hold. |

**Cost.** Such a win is answered after a round, which is three commits in every shard. While any shard has no majority it waits in the spool, even if the other shards' shares together would cover it. Format 8 has a command, a receipt and a snapshot page for it.
