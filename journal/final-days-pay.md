# Wins were written off though their money was there

## A win that comes after its day is final

**The problem.** A bidder is cut off over midnight, and forwards a spooled win of yesterday once that day is final. The win was written off, however much of yesterday's budget was left. The ruling says that a late win is charged if its day's free money covers it. `LastingWinsTest` had this as an expected failure.

[We had stopped](wins-past-the-horizon.md#which-day) because a final line can't change, and charging the win today would spend today's budget. But the line that shows a charge need not be the one whose budget pays it.

| Option | Verdict |
|---|---|
| Change the final line | No. Invoices rest on it. |
| Keep a day open while any bidder is away | No. A dead bidder would hold up every invoice. |
| Take the money from `UnspentBudgets`, as refused wins do | Our first plan. It knows only seven days. It also deducts write-offs and doubted prices, which a late win of an open day ignores. So a zero that had counted for its whole bid could not have been charged its own real price. |
| **Read what the day left from its own record, and keep only what has been charged to it since** | Chosen. It reaches as far back as the history. Nearly every campaign stores nothing for it. |

Today's line has the charge in `charged`, so the win log still sums to the spend and an invoice needs no new rule. The new column `charged_earlier` says how much of that is outside today's budget, and `limit` leaves it out. A price that comes after its day is final is paid in the same way. That case became common when [late repeats](refused-wins.md) began to be taken.

**Groups.** A shard may have none of that day's share while another has plenty. So such a win is deferred against its own day first, and a round gathers what all shards left. If that is too little, it is deferred a second time, against today, where its write-off will count. A win that is concluded for today skips the first step, or the two would alternate for ever.

**Left open.** A group keeps its days' shares and bills for seven days. A win under a group's daily budget that is older than that is still written off. Its room would have to be summed from every member's history in every shard, which no single entry of the log can do.

**Cost.** Each such win reads up to a dozen records of the history while the books wait. We did not time it.

**Tests.** `FinalDaysTest`. The simulator requires the charge whenever its model of the day has room, and forbids one beyond that. The audit counts these charges against the day of the bid.

## A long bid after its window was shortened

While a broker is silent, periods close up to 6 s later, since its bidders may hold wins. The [second closing](bug-shorter-window-cuts-long-bids.md) of a period, for long bids from before a shortening, went by plain ledger time. So a timely win behind a silent broker could find its money gone.

Second closings now wait too. Subtracting the existing delay would have been one line, but at an upgrade in the middle of a silence that clock would step back, and reopen a period whose money had lapsed. They have a delay of their own, which starts at zero and grows with ledger time.

`ShorterWindowTest.theSecondClosingWaitsForAnotherSilentBrokerAsTheFirstDoes` tests it. It has no mutant, since the simulator's model does not promise a long bid its second closing at all.
