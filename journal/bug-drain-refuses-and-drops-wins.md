# A drain refused wins after a second, and dropped others after 25 s

**Found by** a model that read public reports on orchestrators, and by an earlier list of open faults.

**The promise.** A notice that can't be committed is kept until it is on record. A stop may cost time, but no win.

**How it showed.** Thirty wins came on new connections over the 3 s after SIGTERM, as they do until a balancer's routes have changed. Eleven were saved, and the others found the port closed. Separately, a bidder whose disk was full and whose ledger was silent ended itself 25 s into its drain, with wins that only its memory had.

**Cause.** Both times were constants, chosen for the shipped `steer.py` and for the unit's `TimeoutStopSec=30`. The limit of 25 s was meant for a drain that hangs, and could not tell that from one that waits for a reason.

**Options.**

| Option | Outcome |
|---|---|
| Keep accepting until no connection has come for a while | Not built. Health checks and stragglers would keep a bidder up for ever, and a quiet second proves nothing |
| **A setting, `bidders.drain_notice`, of 5 s** | Chosen. It is read when the drain begins, so a change needs no restart |
| 1 s on local clusters, to keep tests short | Rejected. Tests should run what ships. It costs 4 s for each bidder that a test stops, and for each `cluster down` |
| A longer fixed limit | Rejected. Any number loses the wins of a longer fault |
| No limit for bidders | Rejected. A drain that hangs with nothing to lose should still end |
| **The service says when it needs more time** | Chosen, as `DrainLimit`. A bidder does during its notice, and while any notice is only in its memory. It then gets 15 s for the rest |

The unit has no stop time-out any more, and `cluster stop` no longer kills a bidder after 30 s, since either would have undone the fix. `cluster down` still does: it heals the network first, and must leave no process behind.

**Tests.** `DrainLimitTest`, and `drain_waits_for_disk.py`, which frees the disk 40 s into the drain. On the last release its connections are refused after a second.

**Cost.** A stop can now hang for as long as both the disk and the ledger are out. The bidder logs why every 4 s. A supervisor with a grace period of its own, such as Kubernetes, still kills it then.

## Tried by another

A model that had not written the fix sent e0de861b a win on a new connection every 50 ms after SIGTERM. By default, all 101 of the first 5 s got 204, and the bidder exited at 5.5 s. With `drain_notice` changed to `12s` while it ran, all 240 did, and it exited at 12.5 s. Each was on record once. `config check` refused `11m`, `-1s` and `5`.

Then the ledger was killed and the bidder's file system filled. A hundred wins got 503. The bidder was still running 28 s after SIGTERM, and logged why. It exited 0.5 s after the ledger was ready again, with the disk still full, and all 100 were on record once.
