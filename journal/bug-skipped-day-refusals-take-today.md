# Refused wins of a date that a restore skipped use up today's budget

**Found by** an independent tester, a model. It is open.

**Promise.** A refused win counts against its own day if that is not final, or is one of the last seven and left enough. Only otherwise does it count against today.

**How it showed.** A backup from two dates before was restored, and the exchange sent yesterday's $10 of wins again after the horizon. Yesterday's line showed all of its $10 unspent, and was not final. Today's line got them as `refused`, which is its whole budget. With a backup from yesterday they were `refused_earlier`.

**Cause.** A skipped date has no `Day`, and `Days.openMissed` adds none past the horizon. `Budget.noteRemoval` notes what is unspent only for days that existed, so `UnspentBudgets.take` fails, and `RefusedBills.add` falls back on today.

**Script.** `ops_skipped_day_refusals_take_today`.
