# `ledger upgrade` passed over an old bidder that had just begun to bid

**Found by** an independent tester, which was a model, with `ops_upgrade_misses_new_old_bidder`.

**How it showed.** Asked at the first bid of a b6e10370 bidder, the upgrade went through, and the bidder exited with status 70.

**Cause.** The ledger knows a bidder only by its status report, which waits for up to a second there and again at its broker. A lease waits for neither.

**Fix.** The upgrade waits 3 s before it asks who is live. A bidder that starts during the call is treated as one that starts after it, and exits.

**Test.** `FormatUpgradeTest`, which failed first. The script passes.

**Cost.** The command takes 3 s longer.
