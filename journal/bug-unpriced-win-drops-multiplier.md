# An unpriced win drops a later notice's multiplier

Found by an independent tester, a model. State: Fixed from format 9 on, as [joined-prices](joined-prices.md) tells. It is a gap in 2a8b4aaf, and b3ad4fd6 fails too.

**Promise.** R34, and docs/exchanges.md: a win is charged for the number that another of its notices stated.

**How it showed.** In `money_unpriced_win_drops_multiplier`, a bid for ten impressions gets a notice with a doubted price and no multiplier. The next has no price, and says that five were shown. Ten are charged. In the other order, five are.

**Cause.** `RecordedWin.getsMultiplierFrom` asks for `lacksMultiplier`, which is false of an `UNPRICED_WIN`. Such a win takes a further unpriced notice only if that is cheaper.

**Relatives.** After a notice with neither figure, a multiplier above the reserved one is dropped too, so a later price is logged for too few impressions.

**Fixed in part.** A win that is charged at its whole bid takes its first multiplier, larger or smaller. `MultiplierTest.anUnpricedWinKeepsALaterAndLargerMultiplier` failed first. It costs nothing.

**Left open.** A doubted price does not. The tester's fix, to scale every such win, is wrong for one that was recorded before format 8: its cost may already hold a multiplier that the books did not keep, and would be scaled twice. A fix needs the books to record that a notice had none. The error is under 1/500 of the bid. The script and `MultiplierTest.aDoubtedPriceIsForALaterMultiplier` are expected to fail.
