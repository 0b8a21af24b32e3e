# Slow syncs slow the ledger's time, so money returns late

**Found by** an independent tester, which was a model, with `ledger_slow_syncs_hold_money`. b6e10370 lost its leader on such disks, so it could not be compared.

**How it showed.** With syncs of 0.7 s at every ledger node, a dead bidder's money was still held after 192 s where 160 are promised, and after 464 s where 340 are. No budget was passed and no win lost.

**Cause.** One step of ledger time is in flight at a time, and it covers at most 1 s. A commit that takes 1.4 s loses the rest, as if it had been an outage.

**Not fixed, and no code was tried.** The dropped time can't be made up later, as ledger time would then run faster than the permits' clocks, and a stamp must be the latest ledger time at which its permit can run out.
A longer step, or two in flight, needs the same room in every stamp, in the wall clock's ageing and in the search for overdue wins, and so a new rule in the log. A mistake there frees money that is still being bid, where this fault only keeps it for longer.

**Test.** `LedgerClockTest.knownIssueLedgerTimeFallsBehindSlowerCommits` is expected to fail.
