# A foreign win whose multiplier never comes does not reconcile

Found by an independent tester, a model. State: Open. It is the rest of [an earlier bug](bug-settled-foreign-win-misses-bill.md), whose fix needs a second notice.

**Promise.** F10 and F14: `spend reconcile` exits 0 for a correct bill. docs/currencies.md admits an estimate while a win awaits its multiplier, but at an exchange that lacks that macro the wait never ends.

**How it showed.** In `money_foreign_screen_never_reconciles`, an exchange in euros states each price, and leaves `${AUCTION_MULTIPLIER}` unexpanded. All ten correct rows of 0.10 EUR are listed as differences, against 0.099999999. With the macro expanded, none is. The dollars are right.

**Cause.** `WinRow.billedNanos` works the bill of a win that may be repriced back from its dollars, and rounds down, though its notice has the exact amount. `ReconcileCommand` compares exactly.
