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

Today's line has the charge in `charged`, so the win log still sums to the spend and an invoice needs no new rule. The new column `charged_earlier` says how much of it is for final days. A price that comes after its day is final is paid in the same way. That case became common when [late repeats](refused-wins.md) began to be taken.

At first the charge stood outside today's budget, and groups paid only for a week. [Both have changed](#tried-by-another).

**Cost.** Each such win reads up to a dozen records of the history while the books wait. We did not time it.

**Tests.** `FinalDaysTest`. The simulator requires the charge whenever its model of the day has room, and forbids one beyond that. The audit counts these charges against the day of the bid.

## Tried by another

A model that had not written the fix judged it as a program would that knows only the last release's manual. It found two faults.

**A line could be charged above its budget and its limit.** With a budget of $3, $2 of yesterday's wins left today all its money, so the line could end at $5. Every checker that we have reads that as an overspend, and each had been taught to subtract the new column. A user's checker had not. The upgrade step that said so was a weaker promise, since the budgets are audited by `charged`.

Four things are wanted: no final line changes, the win log sums to the lines, no line passes its budget, and the win is charged. While the current day is spent, no line that exists can give all four.

| Option | Verdict |
|---|---|
| Keep the charge outside today's budget | No. It breaks the first promise that anyone checks. |
| Raise that line's `budget` or `limit` by it | No. `budget` is what was asked for, and the manual says never to audit by `limit`. |
| A second line for the final day | No. A program that sums a day's lines would see a final day change. |
| Answer 503 until a day has room | No. A campaign that has ended never has, and the spool would offer the win for ever. |
| Write it off, and charge it by a correction on the first day with room | It would give all four. It needs a bounded queue of such wins in the books, and rounds for their groups at midnight. [Built later](#a-win-that-waits-for-room). |
| **Charge it only if both days have the money, and take it from both** | Chosen. The release wrote such a win off and counted that against today, so today loses nothing that it had. |

So a win was still written off if the current day had too little free. `limit` and the checkers' rules are as in the release again, and the audit holds both a day's line and its own bids to its budget.

The mutant that let a final day pay more than it had left went, until [it got a scenario](seeds-after-format-9.md#the-mutant-that-went). A simulated campaign that has spent one day soon spends the next, so today's budget now stops those wins first, and three minutes of seeds found none. The simulator still checks the rule, and `FinalDaysTest` reaches it.

A credit must not give today money that it never paid. So a line's budget carries its `charged_earlier` only while that is above zero, whatever the order of charges and credits.

Under groups, a win used to be deferred twice, for its own day and then for today. It now counts in both at once, and one round decides it.

**An order could be refunded what it had never counted.** A credit went to the order's bill for that day, even if the campaign had joined later, and another member's late win could then have passed the order's budget. We found this by reading. Such a credit now skips the order.

**A group's days older than a week** now pay too. We had thought that their room must be summed from every member's history. But each shard already sums its members' final days, and merely dropped the sums after seven days. A group that has a daily budget now keeps them as long as the history, at about 40 bytes for each day on which it spent in that shard. Shares still go after a week, as a round can hand them out again. A shard that has forgotten a day, because it was upgraded later, says that its budget is zero. Leaving its line out would have kept the win deferred for ever.

**On real processes,** two shards had three campaigns under an advertiser's $1.50 a day. Twelve wins of $0.10 waited on a killed bidder until their day was final, and one campaign spent its $1 of the new day first. Four were then charged and eight written off, and the advertiser's line came to $1.40. We did not trace the last $0.10, which an idle lease may have held. After a kill of the ledger no final line had changed, and the win log summed to each line. We did not try a restore or a fleet of two releases, and the unit tests were not run against the first fix, whose own tests asserted the opposite.

## A win that waits for room

Such a win is written off as before, so the win log has it at once. The books keep its notice, without its users, and a step of ledger time charges it by a correction on the first line with room. That gives all four properties.

| Option | Verdict |
|---|---|
| Let any repeat of the notice charge it, and have the books repeat it | Our first plan. Under a spent group each repeat from a bidder would be deferred again, and its spool would never empty |
| Charge all of a campaign's wins as its day turns | Each reads the history, so one entry could take seconds |
| Count what waits against the new day's grants | A win that never fits, as after a cut, would stop the campaign for 92 days |
| **A hundred a step, and no grants to that campaign in the first 5 s of its day while any wait** | Built |

Without that head start a small campaign could lease its whole day first, every day. Groups needed no new kind of round: a waiting win joins the deferred ones, and the round's end offers it again. One refusal ends the campaign's pass, which comes once a minute, so a spent group is not kept in rounds.

A write-off counts against the total budget, and so does the later charge. The campaign now keeps the sum of what was so repaid, or it would have ended short of its total by that much.

**Left.** A shard keeps 50,000 such wins, and further ones stay written off. A group's other members have no head start to respect, so one with a budget of a few bids may be spent first, and the win waits for another day. We did not time a full queue, or try this on real processes.

**Tests.** `FinalDaysTest`, and the scenario `FINAL_DAYS` with three mutants. In its first 150 seeds, 1,187 of 3,077 spooled wins were charged by such a correction. The model of every run now fails if a win stays written off for 65 s while its final day and today both have room.

## A long bid after its window was shortened

While a broker is silent, periods close up to 6 s later, since its bidders may hold wins. The [second closing](bug-shorter-window-cuts-long-bids.md) of a period, for long bids from before a shortening, went by plain ledger time. So a timely win behind a silent broker could find its money gone.

Second closings now wait too. Subtracting the existing delay would have been one line, but at an upgrade in the middle of a silence that clock would step back, and reopen a period whose money had lapsed. They have a delay of their own, which starts at zero and grows with ledger time.

`ShorterWindowTest.theSecondClosingWaitsForAnotherSilentBrokerAsTheFirstDoes` tests it. It has no mutant, since the simulator's model does not promise a long bid its second closing at all.
