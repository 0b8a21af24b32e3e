# Each model added 0.1 s to a bidder's start

**How it showed.** An independent tester, which was a model, restarted a bidder beside 1,000 models of ten rows each. It failed `/readyz` for 108 s, where the same rows in one model took 9. The 10,000 names that the manual allows would have taken 17 minutes, and half an hour at a distant broker.

**Cause.** An answer held one piece, however small, and every model is at least one piece, even a deleted one. A bidder asked once a tick. It also counted as settled while it lacked models, and so ticked only every 100 ms.

**Fix.** An answer now holds as many pieces as make one full piece together, so a definition waits behind no more than before. A bidder that lacks models is not settled, and ticks at its quick rate. The message always held a list, and both earlier releases read all of it, so no format is needed.

**Tests.** `ModelFeedTest` failed on both its counts of pages. `limits_many_models_delay_start` now passes. The simulator has one model, all of whose pieces but the last are full, so its pages are as they were.

**Cost.** None that we found. The bidder still makes a new table of names after each model, which is quadratic in their number. We did not time 10,000.
