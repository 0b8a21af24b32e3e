# Nothing limited a bill if only some notices stopped, or came past the horizon

The project's own records admitted it, and an independent tester, which was a model, listed it. One timely win in ten minutes keeps the 1% rule off, and every other bid's money is granted again.

## Past the horizon

Such a notice got 410 and was counted, but cost its campaign nothing, because it could not be told from a repeat. Format 6's archive of wins can tell. So a refused win that is not on record now gets a note there, and counts once against the daily and total budgets, for its price up to its bid.
It counts on its bid's day, or on the current day if that one is final, as a spooled win's write-off does. If a spool later brings the same win, the amount is taken back.

`LateBillTest` has four such tests, which failed first. The simulator requires every grant to leave room for refused wins, and `RemovedRulesTest` shows that it notices.

We weighed silencing the exchange instead. Its late notices would then thin out too, the silence would end, and the bill would go on in waves.

The costs are a look at the archive and a note for each refused win.

## What that fix left

No report gave the amount. And a second tester, also a model, showed with `refused_wins_take_next_day` that a final day's refused wins stopped the current day although their own had room.

Counting them only on their own day would leave no limit on an exchange that is always a day late. So each campaign now remembers what its last 7 final days left unspent. A refused win takes from that first, and only one that does not fit takes from the current day.
One pool for all final days would be smaller, but a campaign that had underspent for months would then let a late exchange bill for as long. Reading the room from the history would have put disk reads for each campaign on the thread that applies the log.

A final line can't change, so the current day's line has two new figures, `refused` and `refused_earlier`. Reporting them showed two more faults: a win that a spool brought later changed its day's sum though that day was final, and counted twice against the total budget once the day had moved to the history.
`LateBillTest` and `FinanceTest` have the cases, and the script passes.

It costs about 100 bytes of heap and up to 60 of snapshot for each campaign, and two more columns at the end of a spend line. An exchange that is a day late is stopped later, by at most one budget for each day.

## Notices that never come

This has no fix. An exchange that wins 3,000 bids a minute and tells of one sends exactly the bytes of one that wins one and loses the rest. Any rule that stops the first stops the second, and the ruling gives an exchange all its bids once a new win arrives. Only the exchange's own bill can show the difference.
`money_some_notices_stop` shows it, and is expected to fail.
