# A foreign win whose multiplier never comes does not reconcile

Found by an independent tester, a model. State: Fixed. It is the rest of [an earlier bug](bug-settled-foreign-win-misses-bill.md), whose fix needs a second notice.

**Promise.** F10 and F14: `spend reconcile` exits 0 for a correct bill. docs/currencies.md admits an estimate while a win awaits its multiplier, but at an exchange that lacks that macro the wait never ends.

**How it showed.** In `money_foreign_screen_never_reconciles`, an exchange in euros states each price, and leaves `${AUCTION_MULTIPLIER}` unexpanded. All ten correct rows of 0.10 EUR are listed as differences, against 0.099999999. With the macro expanded, none is. The dollars are right.

**Cause.** `WinRow.billedNanos` works the bill of a win that may be repriced back from its dollars, and rounds down, though its notice has the exact amount. `ReconcileCommand` compares exactly.

**Fix.** The books keep such a win's bill in `Stated`, so its row lists that, and a correction takes back just as much. The bidder marks these notices, so that older entries replay as they did.

**Tests.** `MultiplierTest`, written with the fix, a mutant in the simulator's `MULTIPLIERS` scenario, and the script.

**Cost.** Format `STATED_MULTIPLIERS`, and about 7 more bytes in the books for each such win. Rows from before keep their estimates.
