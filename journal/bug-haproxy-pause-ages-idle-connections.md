# After a pause of HAProxy, each idle connection's next request gets no bid, however much later

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** X47: a request is dated from its first byte, or from the start of a pause in which it waited. X16: a matching campaign with money bids.

**Trigger.** The shipped file on HAProxy 2.6.12. Keep-alive connections are idle while HAProxy is paused for longer than a bid may take (tried: 0.08, 0.2 and 2.5 s).

**Effect.** The next bid request on each of them gets 204, though it is sent seconds after the pause and nothing is queued. The one after gets its bid. So one stall costs a bid for every
open connection. 20 of 20 in each of five runs, on relayed connections too. No money is lost and no bid is late.

**Cause, from reading and not confirmed.** deploy/load-balancer/haproxy.cfg:123-126 dates a request as `%Ts%ms + %Th + %Ti`. The first is the wall clock at the last answer, but `%Ti` is measured on HAProxy's own clock,
which leaves out pauses of the process, as haproxy.lua notes. So the sum is early by the pause.

**Control.** With no pause all get bids, and so they do through nginx with the pause. **b6e10370** does it too.

**Script.** `wire_haproxy_pause_ages_idle_connections.py`.

**Fix.** None has been tried yet.
