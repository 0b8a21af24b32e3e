# One more win lets `ledger settle` charge the write-offs that were accepted

State: Fixed.

**Found by** an independent tester, a model.

**Promise.** A settled day is charged again only by a file that states more for it, and a charge can't be taken back.

**How it showed.** A restore lost an order's daily budget of $10 and its member's raise. The operator stated both, so $10 was charged, $9 stayed written off, and the day was settled. One more win then came, as when an exchange sends its notices again.
`ledger settle` with no file, which is the only way to list the days, charged all $20.

**Cause.** `WinTotals.count` takes the day back to `AWAITED`, and keeps the campaign's stated budget. The order's statement is stored nowhere. `SettleRoute.staysAccepted` protects only closed days, so every win is offered again, under the campaign's stated budget and the order's budget in force. [The earlier fix](bug-settle-charges-accepted-write-off.md) left this way open.

**Relatives, from reading.** A file that states the order's total budget for another day also offers this day's wins again, without its stated daily budget. A day that stays open for a second group's budget is charged past the first group's statement by the next listing.

**Fix.** `StateBudgets` carries the groups' lines, and each unsettled day under such a budget keeps the figure. `GroupSettlement.recall` gathers them from all shards, so they bind other members too. A command that does not state a budget goes by the lesser of the kept figure and the one in force, so a kept figure never adds a charge.
Merely leaving stated days out of a listing would not do: the listing, given back as a file, would charge them.

**Tests.** `GroupSettlementTest.aGroupsStatementLimitsLaterCommands` and `statingTheTotalKeepsTheDailyStatement` failed first, which confirms the first relative. The script is `ops_late_win_reopens_accepted_write_off`.

**Cost.** `Format.KEPT_STATEMENTS`. Statements from before it are not kept. Until those days are final, a raise of a stated budget must be stated too.
