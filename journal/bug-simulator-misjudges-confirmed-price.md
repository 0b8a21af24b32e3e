# The simulator misjudged a price that confirmed a win

**Found by** seed 159541607010145, one of 60,000. An independent tester, which was a model, traced it.

**How it showed.** The check said that a later price had not corrected a win, and the README listed that as a wrong answer.

**Cause.** The check was wrong. A win came with no price, then with exactly its bid, then with a zero. The second notice changes no amount and writes no row, so the check still took the win for unpriced, and demanded that the zero correct it. The books rightly kept the price.

**Fix.** `WinChecks` raises its own record when a notice says more at the same cost. It now also waives its rule on final losses only where the books may doubt them, which needs over 1% of wins as well as 20. A reader had found that it asked only for the 20.

**Cost.** None. The product did not change.
