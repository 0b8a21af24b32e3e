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

**Not solved.** While a majority is wrongly ahead, bids spend the false date's budget, so one real day can bill two. The ledger can't tell that from a long outage. The bidders' own clocks are a witness that it lacks: a bidder could refuse a listing whose day has not begun by its clock.
That was not tried, since it trades the promise that such a leap moves the date for lost bids.

**Cost.** Format 6, and four fields in a snapshot.

## What the fix broke

A second tester, also a model, showed that the dispute weakened a promise: clocks that were behind for ten minutes opened an earlier date, and a $1 budget bought $2 (`ops_clocks_behind_open_a_budget`). I had chosen that trade, and it was the wrong way round, since a false date loses bids and an earlier one overspends.
The timed dispute is gone. Only a shard with no campaigns goes back, which is the script's case, and one that has campaigns keeps its false date as before.

That tester also found that "nothing is at risk" was false. An empty shard that followed a five-second lag kept the error for good, and later believed any lag up to it at once. The error is now forgotten when the clocks are back at the first time. Both new tests failed first.
