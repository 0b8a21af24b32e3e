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

**Fix.** If nginx's own port gives no answer, the notices go straight to the bidders, pipelined, and those that one leaves unanswered or only spools go to the next.
Lua can't list an upstream's servers, so each worker remembers the addresses that it has tried.

**Rejected.** Subrequests would use nginx's own routes, but by its source they end with the first once a write to the sender has failed. A second list of bidders would need a resolver, and would go stale.

**The same mistake elsewhere.** nginx also ends a connection at `keepalive_time` and `keepalive_requests`. The rest is now sent on whenever nginx closes a connection that the client wanted kept.
A connection that got too old while a request was under way was closed after an answer that said `keep-alive`. It now lasts until the next answer.
Our first check asked for the HTTP version, which nginx sets to 0.9 in a `post_action`.

**Tests.** In `HastySendersTest`: `nginxKeepsPipelinedWinsThroughAStop`, `aStoppingNginxTakesPipelinedWinsPastADeadBidder` and `nginxKeepsPipelinedWinsWhenTheirConnectionGetsTooOld`. They failed first. The script went from 90 of 100 wins lost to none.

**Cost.** One more variable is read for each request, which was not measured. A connection that nginx ends stays 100 ms longer, and its pipelined bid requests are bid on with nobody to hear it.

**Left, from reading.** The way straight to the bidders is plain HTTP, and misses any bidder that the worker has never tried.

## A reload closes idle connections: not fixed

A review suspected this, and the fixer, a model, reproduced it. Twenty senders each sent a win every 5 ms or so to a stand-in, and first checked that their connection was open.
In 16 reloads, 12 of 7,468 got no answer and 11 of those reached no bidder. With no reload none was lost, and HAProxy lost none of 30,978.

A leaving worker closes its idle connections before any Lua runs. We found no safe way round that, and built none of these:

- Clearing the connection's `idle` bit means writing into a structure whose layout changes between versions, and a stop would take 110 s.
- Waiting for the next request in the `post_action` needs the raw socket, which ends keep-alive.
- `keepalive_min_timeout` is made for this, but needs nginx 1.27.4, and the file must load on 1.22.

We can't require a newer nginx. Debian 12 has only 1.22.1. conda-forge has 1.31.1, but that build has no Lua module, and the file needs Lua to date requests, stop late bids and resend wins.
Users would have to build their own. nginx's files have no test of the version, and one that does not know a directive refuses to start. So `keepalive_min_timeout` has not been tried with this file.

`HastySendersTest.knownIssueAnNginxReloadDropsAWinOnItsWayOverAnIdleConnection` shows it.
