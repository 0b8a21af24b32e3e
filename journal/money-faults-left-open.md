# Faults of wins and days that were studied, and not fixed

Readers of the journal and the docs, which were models, listed these. Each test named is expected to fail. No fix was built for any.

| Fault | What stands in the way | Test |
|---|---|---|
| A spooled win after its day is final is written off, though the day left money | Its own day's line can't change, and today's may not be charged above its budget. So where today is spent, no line can take it. Where today has room it could be charged there, but the manual, the audit and the simulator all require the write-off, and must change together. `Budget.refundFinal` must too, or a cheaper price could not correct such a charge. | `LastingWinsTest.aWinThatComesAfterItsFinalDayIsChargedIfThatLeftMoney` |
| Before format 7, a win that is too old to judge holds up its spool | Those replicas must stop at it, and those bidders know no receipt that means "later". A bidder could halve a batch that gets no answer while others do. | `LastingWinsTest.untilTheUpgradeSuchAWinHoldsUpNoOther` |
| A copy of a refused notice counts again after 32,768 others | The books would need the arrivals on disk, or each notice a number in its taker's order. The second would also tell two real repeats in one millisecond apart. | `RefusedNoticesTest.aCopyCountsOnceHoweverManyOthersCameBetween` |
| Clocks that are minutes ahead after every machine has booted open a day early | [The cure](steady-time.md#what-no-system-can-do) costs up to 15 minutes of bids each day after a plain power cut, until an operator acts. An ordinary restart must need none. | `WrongClockTest.suchClocksOpenNoDayEarly` |
