# The throttle let go under heavy overload

**Found by** an independent tester, which was a model.

**How it showed.** With a starved ledger, bidders made four to seven times as many bids as it committed, and the share kept swinging back to 1.

**Cause.** The throttle learned only from receipts for wins that were still awaited. In a heavy overload there are none, which it took for an outage.

**Fix.** Any receipt, and any new stamp, shows that the ledger works. If it has worked for 3 s and new wins still get 503, they count as having waited 6 s, and the share may fall twenty times further than before. Nothing changes until wins are refused, so a burst still builds the backlog that the promise check needs, which an earlier, quicker throttle did not allow.

**Tests.** `OverloadTest`, which also shows that an outage lowers nothing.

**Cost.** Fewer bids in such an overload, and up to 10 s more to recover from the lowest shares.
