# A reload of HAProxy that can't bind a port ends the running balancer

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** X48, X49 and R19: through the shipped file a bid request gets an answer and a notice reaches a bidder. docs/operations.md gives master-worker mode with SIGUSR2 as the safe reload.

**Trigger.** HAProxy 2.6.12 in master-worker mode. The edited file has a port that is taken, in a new frontend (for statistics, say) or in the main `bind`. `haproxy -c` passes it, so
Debian's `systemctl reload` would go on to SIGUSR2.

**Effect.** The new file fails to load, and the *old* worker then stops too. The master exits with status 0, and the region's port refuses every bid request and win until someone mends the file
and starts HAProxy. A restart on that file can't bind either. Wins of exchanges that never retry are lost meanwhile. It happened in 4 of 4 runs.

    Some proxies refused to pause, performing soft stop now.
    Loading failure!
    All workers exited. Exiting... (0)

**Cause.** When a bind fails, the master asks the old worker to pause its listeners and tries again. The relay's abstract sockets (`abns@`, deploy/load-balancer/haproxy.cfg:6) can't be paused,
so the worker makes a soft stop. It is the root of the known `-sf` crash, but the README says that only `-sf` is affected. With `unix@FOLDER` in that one line, HAProxy survived the same reload and took a win.

**Control.** With a free port, or with a syntax error, it goes on serving. **b6e10370's file survives the same trigger, so this is new.** Newer versions of HAProxy were not tried.

**Script.** `wire_haproxy_failed_reload_ends_balancer.py`.

**Fix.** The inner sockets are now files, which can be paused: see [reloads and stops](bug-balancer-reloads-and-stops.md). The script passes, and CI runs it.
