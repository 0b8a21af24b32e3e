# An HAProxy reload drops the pipelined wins of senders that are still there

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** R20 and X49: every notice that has arrived whole reaches a bidder. No acknowledged win is lost.

**Trigger.** The shipped file, HAProxy 2.6.12 in master-worker mode, reloaded with SIGUSR2 as the manual says. A sender whose connection began with a win
pipelines more wins, and stays for the answers. SIGUSR1 does the same.

**Effect.** From 1 s after the signal, the old process answers one more win with `Connection: close` and drops those behind it.
A sender that never retries loses them. Wins sent 0.1 s before the reload: 50 and 60 of 100 lost. Sent 2 s after it, on an open connection: 95 of 100, twice.
With batches of only three wins and a reload every 4 s, one load run lost 3 wins and another, over TLS, none.

**How it differs from the known issue.** The README's row "A stopping HAProxy drops wins" needs senders that have left or that close. These do neither.
The root is the one that journal/bug-balancer-reloads-and-stops.md leaves open, so at the least that row is too narrow. nginx keeps these through a reload.

**Cause, from reading.** A stopping HAProxy ends each HTTP connection after its present answer. The relay then hands the rest to the couriers (`Relay:leave_to_couriers` in
deploy/load-balancer/haproxy.lua), but the old process has closed its inner socket after `grace 1s` (haproxy.cfg:8), and exits with the queue.

**Control.** With no reload, none is lost. **b6e10370** loses them too: 90 and 100 of 100.

**Script.** `wire_haproxy_reload_drops_waiting_senders.py`.

**First attempt.** The [fixes for a soft stop](bug-balancer-reloads-and-stops.md) did not end this: 65 and 95 of 100 wins are still lost.

**The real cause.** The old process did not exit with the queue. HAProxy had closed only its half of the connection, and the relay hands notices to the couriers when both halves have ended.
So they waited for the sender to close, or for the timeout of 110 s, and were lost if the process was killed before that.

**Fix.** `timeout client-fin 1s` ends such a connection. Handing the notices over when the answers end was rejected, as more may come after that.

**Test.** `HaproxyLimitsTest.aStoppingOneSendsOnThePipelinedWinsOfASenderThatStays`, in which HAProxy at first never exited. The script loses no win now.

**Cost.** From reading: a client that takes nothing for a second, on a connection that HAProxy is closing, loses what the kernel has no room for.

**Left, from reading.** A connection that is not relayed still loses the wins behind its last answer.
