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

**Fix.** The cause is as read, for pauses of over 100 ms that fall inside a poll. Each answer now notes the time by HAProxy's own clock, which with `%Ti` gives the next first byte on that clock.
That becomes a time of day if the byte has only just been read, or if the two clocks have kept their distance since 50 ms before it. Otherwise the earlier date stands.

**Rejected.** Adding every pause to the date would let a late bid through when the pause follows the first byte. `%TR` would give the request's age, but is not set until the rules have run.

**Test.** `BalancerClocksTest.aPauseOfHaproxyAgesOnlyTheRequestsThatHadBegun`, which failed first on connections that had had an answer. The script went from 20 of 20 requests with no bid to none.

**Cost.** One more call to Lua for each answer, which was not measured. A request that comes in parts may still get a no-bid, if it is among its thread's first after the pause.

**Found on the way.** The fixer, a model, compared dates under random pauses. If a request's start comes in a pause that HAProxy's clock counts, and its end after `awake` has caught up, it is dated from the pause's end.
In a stall of 300 ms the date was 233 ms late before this fix, and 230 ms after it. It has [its own entry](bug-haproxy-misses-pause-of-split-request.md).
