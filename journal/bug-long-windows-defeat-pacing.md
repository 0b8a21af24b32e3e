# Wins that used their long billing window defeated pacing

**Found by** an independent tester, which was a model, with `money_long_windows_defeat_pacing`.

**How it showed.** An `even` campaign spent an hour's $100 in 80 s, when its wins came 90 s after their bids, in a window of 120 s. The budget held.

**Cause.** Each long window has its own `WinEstimator`, but all had the hold of the ordinary win window. A bid counted as lost after that, and its win was then ignored. So the campaign seemed to win nothing.

**Fix.** A long window's estimator waits for that window.

**Test.** In `WinEstimatorTest.winsThatUseTheirLongWindowAreAwaited`, the pacer awaited $1.41 of $600 before the fix.

**Cost.** Until a campaign's wins have shown how long they take, it bids more cautiously in long windows. The estimator of a six-hour window has 81 steps of age in place of 37.
