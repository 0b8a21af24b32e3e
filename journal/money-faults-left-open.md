# Faults of wins and days that were studied, and not fixed

Readers of the journal and the docs, which were models, listed these. Each test named is expected to fail. No fix was built for any.

| Fault | What stands in the way | Test |
|---|---|---|
| A spooled win after its day is final is written off, though the day left money | Its own day's line can't change, and today's may not be charged above its budget. So where today is spent, no line can take it. Where today has room it could be charged there, but the manual, the audit and the simulator all require the write-off, and must change together. | `LastingWinsTest.aWinThatComesAfterItsFinalDayIsChargedIfThatLeftMoney` |
| Before format 7, a win that is too old to judge holds up its spool | Those replicas must stop at it, and those bidders know no receipt that means "later". A bidder could halve a batch that gets no answer while others do. | `LastingWinsTest.untilTheUpgradeSuchAWinHoldsUpNoOther` |
| A spool's lost sector loses its wins | Each record needs a second copy in another sector, and the last release must still read the file. | `SpoolTest.aSectorThatIsLostForGoodLosesNoWin` |
| A copy of a refused notice counts again after 32,768 others | The books would need the arrivals on disk. | `RefusedNoticesTest.aCopyCountsOnceHoweverManyOthersCameBetween` |
| Clocks that are minutes ahead after every machine has booted open a day early | [The cure](steady-time.md#what-no-system-can-do) costs up to 15 minutes of bids each day after a plain power cut, until an operator acts. An ordinary restart must need none. | `WrongClockTest.suchClocksOpenNoDayEarly` |
| A restarted bidder claims nothing until it has read its spool | Claims replace the standing ones, so a part would free the rest. It needs each file's sums stored beside it. | `OverdueWinsTest.itIsChargedThoughItsRestartedBidderTakesLongToReadItsSpool` |
| A restore that lost a move east bills two budgets on one real day | Until a win of the later date comes, the backup and all input are those of a campaign that never moved. Only notes at the bidders, as for long windows, could tell. | `MovedDayTest.aRealDayIsChargedOneBudgetThoughNoWinTellsTheRestoredBooksOfItsMove` |
