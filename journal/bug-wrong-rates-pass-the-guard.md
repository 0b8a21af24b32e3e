# An inverted rate after a gap, or an empty table, passes the guard

**Found by** independent testers, which were models, with `money_inverted_rate_after_gap`, and with a table such as a failed feed sends.

**How it showed.** The yen was dropped from the table, and came back at 149 in place of 0.0067. A win was charged 22,000 times its worth. `{"rates": {}}` was accepted, and bids in euros stopped.

**Cause.** The guard compared each new rate with the stored table only.

**Fix.** From format 8 the books keep each currency's last rate. An empty table needs `force`. Asking for `force` at every dropped currency was the other way, but would refuse feeds that work today.

**Tests.** `RatesTest.aCurrencyThatReturnsIsHeldToItsLastRate` and `anEmptyTableMustBeForced`. Both failed before the fix.

**Cost.** A few bytes of snapshot for each currency. One that was dropped before the upgrade counts as new.
