# Nothing limited a bill if only some notices stopped, or came past the horizon

The project's own records admitted it, and an independent tester, which was a model, listed it. One timely win in ten minutes keeps the 1% rule off, and every other bid's money is granted again.

## Past the horizon

Such a notice got 410 and was counted, but cost its campaign nothing, because it could not be told from a repeat. Format 6's archive of wins can tell. So a refused win that is not on record now gets a note there, and counts once against the daily and total budgets, for its price up to its bid.
It counts on its bid's day, or on the current day if that one is final, as a spooled win's write-off does. If a spool later brings the same win, the amount is taken back.

`LateBillTest` has four such tests, which failed first. The simulator requires every grant to leave room for refused wins, and `RemovedRulesTest` shows that it notices.

We weighed silencing the exchange instead. Its late notices would then thin out too, the silence would end, and the bill would go on in waves.

The costs are a look at the archive and a note for each refused win. No report gives the amount, though the console says that the budget went to wins that were billed too late. A second tester, also a model, noted that a final day's refused wins can stop the current day although their own had room.
Counting them only on their own day would leave no limit on an exchange that is always a day late. An amount whose day has become final is not taken back from the total budget.

## Notices that never come

This has no fix. An exchange that wins 3,000 bids a minute and tells of one sends exactly the bytes of one that wins one and loses the rest. Any rule that stops the first stops the second, and the ruling gives an exchange all its bids once a new win arrives. Only the exchange's own bill can show the difference.
`money_some_notices_stop` shows it, and is expected to fail.
