# Bug 25: a ledger that was founded on wrong clocks kept the false date

**Found by** an independent tester, which was a model, with `ops_founded_on_wrong_clocks`. [wrong-clocks](wrong-clocks.md) had listed it as not solved.

**How it showed.** The clocks were a week ahead for a ledger's first three seconds. A campaign that was created afterwards had next week's date, and its three-day flight was over.

**Cause.** The date may go back only to the first time plus the ledger's running time. That rules out clocks that have fallen behind, and it trusts the first time without limit.

**Why it is not simple.** The note proposes to let a lasting majority move the date back regardless. But the docs also promise that clocks which fall behind leave the date standing, and from inside the log the two cases are the same events.
Going back wrongly opens an earlier date with a fresh budget.

**Fix.** The time with more evidence wins. A majority that names a time below the floor starts a *dispute*, and wins it once that has lasted as long as the ledger had run before, and ten minutes at least.
A ledger that has run for months is thus as firm as it was. A shard with no campaigns goes back at once, since nothing is at risk. A date before 2026 is a clock that has lost its setting, and disputes nothing.

The time that decides deletion does not go back. It stays ahead by the error and runs on, as only differences of it are used. Taking it back would have left blocks dated in the future, which hold up retention for the length of the error.

Our first rule went back at once while no money had moved. That would have broken a promise that an existing test holds, for a campaign that has not yet bid.

**Tests.** Three in `WrongClockTest`. Two failed first, and the third guards the limit.

**Cost.** Format 6, and four fields in a snapshot.

## What the fix broke

A second tester, also a model, showed that the dispute weakened a promise: clocks that were behind for ten minutes opened an earlier date, and a $1 budget bought $2 (`ops_clocks_behind_open_a_budget`). I had chosen that trade, and it was the wrong way round, since a false date loses bids and an earlier one overspends.
The timed dispute is gone. Only a shard with no campaigns goes back, which is the script's case, and one that has campaigns keeps its false date as before.

That tester also found that "nothing is at risk" was false. An empty shard that followed a five-second lag kept the error for good, and later believed any lag up to it at once. The error is now forgotten when the clocks are back at the first time. Both new tests failed first.

## One real day billed two budgets

While a majority was wrongly ahead, bids spent the false date's whole budget. The ledger's own clocks can't tell that from a long outage, but the brokers' and bidders' can.

**Fix.** Each renewal carries the latest wall clock of its holder and those below it. If none of the live leases has come within 5 minutes of a campaign's date, the pacer grants only what the real day has left (`RealDay`).
After the return, the real day leaves room for what later dates spent during it, which ledger time tells without a witness. The date still moves and the bidding goes on, so no promise is weaker.

**Designs that we rejected unbuilt.**

- A bidder refuses a day that has not begun by its clock. One slow clock would then silence a bidder, and a leap would stop all bidding, which `WrongDateTest` forbids.
- The brokers' median as the witness. A day must start on time if most ledger clocks and the bidder's are right, whatever the brokers' say. So any one clock confirms a date.

**Tests.** `WrongClockTest` has the cases. `WRONG_DATE` in the simulator now counts a small campaign's bids across the leap, and `RemovedRulesTest` shows that it fails without either half of the rule.
On real processes, `money_leap_bills_two_budgets` makes 40, 30 and 30 bids on a budget of 100.

**Cost.** Six bytes in each renewal. Money that was bid under a false date counts twice, against the real day and against that date when it comes. A fleet whose brokers and bidders are all a day slow shares each budget with the day before.

**Not solved.** One broker or bidder that shares the leap confirms it, and the bytes are then those of a real outage. Once the clocks are right, the real day does leave room for what was spent. A false date that has moved to the history no longer counts.

## What that fix broke

An independent tester, a model, found two regressions and a gap within an hour.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `money_false_date_takes_next_day` | The day after a leap made 0 of 100 bids. | A false date counted whole if its last stamp might lie in the real day. Ledger time stands still in an outage, and a leap can last past midnight. | A false date notes the real time of each grant and use, and what it was charged before that real day. The correction caps that time. |
| `money_raise_after_leap_ignored` | A raise brought no bids until the real midnight. A cut was not fully heeded either. | Once the real day was in the history, only what it had left of its old budget was known. | A campaign keeps the budget of the day that a leap ended, which gives what that day spent. |
| `money_late_leap_bills_two_budgets` | A leap at 23:55 opened a second budget. | The five minutes by which a day may open early were also applied to the real date. | The real date is the witnesses' own. |

**Tests.** Six new cases in `WrongClockTest`, which all failed first. An older one had asserted that the raise was ignored, and now requires it.

**Cost.** Two numbers in a snapshot for each false date, and two for a campaign that has skipped a date. What a false date holds at a real midnight counts on both days, if it is used again.

**Not solved.** If a broker or bidder shares the leap, and the correction comes after the real midnight, the whole false date counts on the day of the correction. Nothing says when its bids were made.
