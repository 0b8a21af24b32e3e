# A foreign win keeps its estimated bill after the notice that settles it

**Found by** an independent tester, a model.

**Promise.** A bid's lines sum to its bill in `exchange_cost`, which is an estimate only while the win awaits its price or its multiplier (`docs/currencies.md`). `spend reconcile` exits 0 for a correct bill (F10, F14).

**How it showed.** Twenty screens were won in yen with a multiplier of 3.7. Each had a notice with only its price, and then one with both figures. `spend reconcile` listed all 20 rows of the correct bill as differences, such as 2.405 against 2.405000074, and exited 1. With only the second notice it listed none. The dollars are right. 996f03a2 does the same. The script is `money_settled_foreign_win_misses_bill`.

**Cause.** `WinRow.billedNanos` works the first line's bill out from its dollars, and leaves it to a correction to make it exact. `WinTotals.logCorrection` writes no line if the dollars stay the same, which they do whenever the billed multiplier is the one that was reserved.

**Relatives.** In 2,440 sequences of notices in five currencies, the same showed for a win at its bid whose multiplier came before its price. A doubted price keeps its estimate too. Some estimates are a billionth too low, though the manual allows only for one that is too high.

**Fix.** From format 8, a notice that changes only the foreign bill logs a correction of zero dollars. The audit, which called every such line an offence, now accepts one that changes the bill of a logged win of that currency and day. At first it accepted one for any bid, which a tester noticed.

**Tests.** The simulator's `RATES` scenario now sends some wins without their multiplier too, and failed first.

**Cost.** One more line for such a win. Wins that were settled before the upgrade keep their estimates.
