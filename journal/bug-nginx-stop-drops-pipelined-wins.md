# A graceful stop of nginx drops pipelined wins

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** R20 and X49: every notice that has arrived whole reaches a bidder. The README lists a stopping HAProxy, but no loss by nginx. No acknowledged win is lost.

**Trigger.** The shipped file, and SIGQUIT, which Debian's `systemctl stop nginx` and `restart` send. Senders have pipelined wins, and stay. Every bidder is up.

**Effect.** Each connection gets its present answer with `Connection: close`, and the wins behind it reach no bidder. A sender that never retries loses them.
90 of 100 were lost in both runs.

**Cause, from reading.** The fix for reloads, `resend_rest`, reads the rest and sends it to nginx's own port (deploy/load-balancer/nginx.conf:103). In a stop that port
is already closed, so the `assert` fails and the bytes are dropped. The server's log level of `emerg` hides the error. Sending them straight to a bidder would need no port.

**Control.** With no stop, none is lost, and a reload keeps 30 of 30. **b6e10370** loses them too: 95 of 100.

**Script.** `wire_nginx_stop_drops_pipelined_wins.py`.

**Fix.** None has been tried yet.
