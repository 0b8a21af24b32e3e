# A zone move during or after a clock's leap bills two budgets in one real day

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** B2, R26, M31 ("a move west stretches that day on the same budget"), and docs/ledger.md: "the real day of their bids spends that much less". README's row "One real day bills two budgets" does not cover it: the broker's and bidder's clocks are right, no false date is final, and it is not near midnight.

**Trigger.** Two rare events on one day.

- West: the ledger's clock leaps 300 days at 03:00 UTC, the campaign spends its budget, the clock is put right, and `time_zone` goes from UTC to America/Los_Angeles.
- East (`--east`): at noon the campaign spends its budget, the clock leaps, and `time_zone` goes to Etc/GMT-14.

**Effect.** 100 more bids are made and won at once, after the 100 that the budget pays for. No single date's line is over its budget.

**Cause** (from reading). `RealDay.leftNanoUsd` (books/state/RealDay.java:23-24, and `noteUse` at 52) takes the real date and its start from `book.zone()`, which is the new zone from the moment of the edit.
West, the real day then starts after the false date's `lastRealMillis` and `lastStampMillis`, so that money is left out. East, the real date is tomorrow, which has no `Day`, and `leftByFinal` gives a whole budget.

**How often.** Two runs of two, for each form. **Control.** Without the move: 0 more bids.

**b6e10370.** It bills two budgets after the leap even without the move, so this is a gap in the fix and no regression.

**Script.** `money_zone_move_after_leap_bills_two_budgets.py [--east]`, 1 to 2 minutes.

**Fix.** `RealDay` goes by the days that the campaign has, and by a zone only where it has none. A day is due once those before it have reached their own ends. The real day keeps the start that it had.
Only the leader's proposals read this, so no entry replays differently and nothing new is stored. Three more forms turned up while the tests were written:

- `noteUse` forgets a false date's earlier charges at the present zone's midnight, which a move can put inside the real day. It is part of replay, so it stays, and its figure is not used where a move may have spoilt it.
- Clocks that are put right after a move west can take a campaign back to a date before its real one, with a fresh budget. It now gets nothing until the new zone's midnight.
- A leap to the very next date looked as if it had begun, by the new zone.

**A wrong turn.** The second form was first told by ledger stamps. After an outage, those also stopped a campaign that had merely moved west in a day's last seconds. The real time of the clocks' return tells the two apart.

**Test.** `MovedDayTest`, of whose 20 cases 13 failed first. The script passes in both forms.

**Cost.** The wait of the second form, which is at most the distance of the move. If the clocks leap to one false date on two real days, the second day also counts what the first spent there.

**Still open.** A campaign moves east, and a false date then ends on the same real day, over a horizon after the leap. The real day has gone to the history and the old zone is forgotten, so the next budget opens early.
A fix must store that day's end, which needs a new field in the log for replay to hang on. `MovedDayTest` shows it.
