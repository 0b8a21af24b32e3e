# A later zero wipes out a win's price

State: Fixed.

Found by an independent tester, a model. It is a regression of 2a8b4aaf, as b3ad4fd6 passes.

**Promise.** B3: a win is charged. docs/finance.md: a price corrects a believable zero, and no other notice changes a cost.

**How it showed.** In `money_later_zero_wipes_price`, a screen's first notice has a price and no multiplier, and is charged $0.04. The next has a multiplier and a price of zero, in a second-price auction with no floor. The win is corrected to $0. In the other order it costs $0.04.

**Cause.** A believable zero is a `WIN_WITHOUT_MULTIPLIER` too. `RecordedWin.isRepricedBy` lets a notice of the same kind reprice a win if it brings the multiplier, and `complete` keeps the earlier price only for an `UNPRICED_WIN`.

**Relatives.** It wipes out a price above the bid too, with its write-off, and a foreign bill. A third notice with both figures mends it.

**Fix.** `complete` takes only the multiplier from a notice that costs nothing.

**Tests.** `MultiplierTest.aLaterZeroGivesOnlyItsMultiplier`, which failed first, and the script.

**Cost.** None.
