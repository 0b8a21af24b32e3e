# Some edits without a majority took 10 s to be refused

**Found by** two independent testers, which were models.

**How it showed.** With two of five nodes down and a third restarted, every edit waited 10 s for its 503. A bulk edit whose node lost its majority waited 5 to 10 s.

**Causes.** A replica at its gate answers holds but takes no entries, and counted towards the majority. A bulk edit has no hold until it commits, so it had nothing to judge by.

**Fixes.**

- `HoldNoted` says whether the replica is at its gate. After four ticks, which lets the furthest replicas answer, such a replica counts as if it were down. Refusing at once would be wrong: it may just be the nearest.
- While no leader is in reach, a bulk edit, or any edit that waits to be acknowledged, calls the roll with a hold that forbids nothing (`RollCall`), and is refused after two misses.
  The tester proposed such a hold beside every batch. Then one answer that took 0.34 s would fail a large import on a whole ledger.

Both only add refusals. Which holds count as noted, when an edit may be acknowledged, and every vote are as they were, so the argument for permits is too.

**Tests.** `QuorumTest` has both cases, and the two that must not be refused. `record_refusal_takes_ten_seconds` now gets its 503s in 0.3 to 0.4 s, and `admin_bulk_waits_without_majority` in 1.2 s.

**Cost.** One byte on each note, which older builds pass over and never set. A bulk edit is now refused when a ledger is so slow that its node hears no leader for 1.2 s, and no majority in time twice running.

**Raft ports that are cut while the links are whole** also took 10 s, since every replica noted holds. Now a replica with no leader asks its peers' Raft ports twice a second. If too few for a majority have answered within 0.5 s, it marks its notes as a gated one does.
Refusing after some seconds without a leader would have been simpler, but would fail edits in a long election. `ledger_raft_ports_cut` gets its 503s in 0.37 to 0.41 s, and `ReplicaTest` has the signal. The ledger takes about 1.5 s to notice such a cut.

**Not fixed.** If the majority is lost after it has noted the hold, the 503 still takes 0.6 to 1.3 s (`record_slow_refusal`, `admin_slow_503`). With regions 150 ms apart, a healthy edit at a follower takes three round trips, or over 0.45 s.
A majority that is lost in the last of them can't be reported within 0.5 s of the request. A bulk edit could be refused sooner after the loss, but then one pause of 0.4 s at two peers would end a large import.
