# Each reload of HAProxy gave 0.2 s of no-bids on new connections

**Found by** an independent tester, which was a model. It came with our own 65c06287, and no release has it.

**How it showed.** From about 0.08 to 0.28 s after a reload, by SIGUSR2 or `-sf`, most requests on new connections got 204: 17 to 25 for one client that asked every 7 ms (R22, X47).

**Cause.** If any check has an interval of 1 s or more, HAProxy spreads the first runs of all checks over it, in the file's order. The relay's new check had 1 s.
So the 3 ms timer of `backend clock` started late, `proc.awake` stood still, and requests were dated from the start.

**Fix.** The relay's check has the bidders' interval, and `clock` is the first backend, whose check starts at once.
The shorter interval alone would have left the bug to any operator who adds a check with HAProxy's default of 2 s.

**Test.** `BalancerClocksTest.haproxysClockRunsFromTheStartThoughACheckIsSlow`, which failed with only the shorter interval. `wire_haproxy_reload_refuses_bids.py` is the tester's script, and passes.
Its control now leaves out the reload.

**Cost.** About two more connections to itself each second.
