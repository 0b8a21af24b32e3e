# Refused wins of a date that a restore skipped use up today's budget

State: Fixed.

**Found by** an independent tester, a model.

**Promise.** A refused win counts against its own day if that is not final, or is one of the last seven and left enough. Only otherwise does it count against today.

**How it showed.** A backup from two dates before was restored, and the exchange sent yesterday's $10 of wins again after the horizon. Yesterday's line showed all of its $10 unspent, and was not final. Today's line got them as `refused`, which is its whole budget. With a backup from yesterday they were `refused_earlier`.

**Cause.** A skipped date has no `Day`, and `Days.openMissed` adds none past the horizon. `Budget.noteRemoval` notes what is unspent only for days that existed, so `UnspentBudgets.take` fails, and `RefusedBills.add` falls back on today.

**Fix.** While the day before it is within the horizon, a refused win opens the skipped date, as an accepted one does. After that, `CampaignBook.noteIfSkipped` notes that day's budget as the date's unspent money: at the first refusal, or when the next day moves to the history and that budget is forgotten.
Noting all skipped dates at once would let a false date push the real days out of the seven. A campaign that goes back to a skipped date forgets its note, which would otherwise outlast that date's real spending.

**Tests.** `ops_skipped_day_refusals_take_today` failed first. `SkippedDateTest` came with the fix, and `earlierLogsKeepTheirRule` shows the old figures.

**Cost.** `Format.SKIPPED_BUDGETS_REVISION`. As for accepted wins, the date's budget is the backup's, whatever the lost ledger had.
