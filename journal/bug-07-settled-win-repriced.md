# A notice past the horizon repriced a settled win

**Found by** two independent testers, which were models. One saw it in random fault runs.

**How it showed.** A win came without a price, and then with a price equal to the bid, as in every first-price auction. A stale zero, forwarded past the horizon, then took its cost to nothing.

**Cause.** A price that equals the charge adds no line to the win log. Only memory knew that the win was settled, and forgot it at the horizon. The search then rebuilt the win from a row that still said `unpriced`.

**Fix.** Every change of a win, with a line or without, is a note in the [archive](bug-06-win-counted-twice-after-retention.md), which outlasts the horizon. So the same state answers a notice before the horizon and after it.

**A relative.** A late win without a price was written off at its whole bid, and stayed so when its real, lower price would have fitted the free money. In the other order it was charged. A new price is now charged if free money covers it.

**What was rejected.** Hidden rows in the win log. They expire with it, and every reader of rows would have to skip them.

**Test.** `LastingWinsTest.aPriceThatEqualsTheChargeSettlesTheWinForGood` and `aLateWinIsChargedOnceFreeMoneyCoversItsRealPrice`, and `AnyOrderTest`.

**Cost.** Format 6, and 5 bytes of history for each win that a correction settles. A win that was settled in this way and had passed the horizon before the upgrade can still be repriced, since nothing recorded it.
