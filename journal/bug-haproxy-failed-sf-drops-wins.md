# A reload by `-sf` that can't bind a port drops 2 s of wins

**Found by** an independent tester, which was a model. b6e10370 loses them too.

**How it showed.** The file gained a frontend on a port that was taken, which `haproxy -c` passes. 101 of 200 wins, from senders that close without waiting, were lost (R20, X49).
For 1.4 s after the new process had gone, each new connection that began with a notice also ended with no answer, though its win was saved. That part was new.

**Cause.** The new process binds the region's port, has the old one pause its listeners, tries the other port for 2 s, and exits with a full accept queue.
It also leaves dead sockets at the inner paths, and the check that finds that out ran once a second and had to fail twice.

**Not fixed: the 2 s.** They pass before the new process runs any rule, and the tester found that `noreuseport` does not help. The manual now gives master-worker mode as the way to reload.
There the same mistake refused 101 of 200 connections and lost no win that it had accepted, and the inner sockets stayed in reach. A sound reload refused and lost none.
`wire_haproxy_failed_sf_drops_wins.py` is expected to fail.

**Shortened: the 1.4 s.** The check runs every 300 ms, and again 50 ms after a failure. The last unanswered connection came 2.3 s after the start, where the tester saw about 3.6 s.

**Rejected.** A check that waits for an answer would fail within the 2 s, and leave no gap. But it would also fail on a starved HAProxy, which would then stop relaying and lose wins.

**Cost.** See [the reload's no-bids](bug-haproxy-reload-refuses-bids.md).
