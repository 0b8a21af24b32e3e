# An unpriced win drops a later notice's multiplier

Found by an independent tester, a model. State: Open. It is a gap in 2a8b4aaf, and b3ad4fd6 fails too.

**Promise.** R34, and docs/exchanges.md: a win is charged for the number that another of its notices stated.

**How it showed.** In `money_unpriced_win_drops_multiplier`, a bid for ten impressions gets a notice with a doubted price and no multiplier. The next has no price, and says that five were shown. Ten are charged. In the other order, five are.

**Cause.** `RecordedWin.getsMultiplierFrom` asks for `lacksMultiplier`, which is false of an `UNPRICED_WIN`. Such a win takes a further unpriced notice only if that is cheaper.

**Relatives.** After a notice with neither figure, a multiplier above the reserved one is dropped too, so a later price is logged for too few impressions.

**Suggested fix.** Let every win that may be repriced take its first multiplier, and compare doubted prices at that number.
