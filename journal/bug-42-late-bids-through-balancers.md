# Bug 42: late bids through the balancers

**Found by** an independent tester, which was a model, with `wire_balancer_accept_queue`, `wire_pipelined_late_bid` and `wire_haproxy_stale_clock`.

**How it showed.** After a pause of 150 ms, hundreds of 1,000 new connections got late bids. So did every request that was pipelined behind a win. One pause of HAProxy let up to 127 late bids through.

**Cause.** Both programs dated a request when they took it up. The `awake` clock caught up at its own pace, whether or not the backlog had been read. And HAProxy checked deadlines on a clock that it reads once in each pass of its loop.

## Fix

| Wait | nginx | HAProxy |
|---|---|---|
| Accept queue | The kernel's `TCP_INFO`, through Lua's FFI, says when the last bytes came | Each pass accepts and runs all that waits, so `awake` can't get ahead. Each thread has its own queue and its own `awake` |
| Pipeline | The request takes the date of the one before it if any of it had come before that one's answer | The same, if it is taken up in the pass that sent that answer, or the answer is not yet acknowledged |
| A pause before the deadline check | Was right | Lua adds `/proc/uptime` to the time at which the machine started. The relay for notices checks again |

## Wrong guesses

- "`%Ti` is about zero" does not tell a pipelined request from the next one of a nearby client, whose dates would then never advance. The cached clock in microseconds names the pass, and does.
- The first real clock for HAProxy was built on `core.now()`, and let 3,669 late bids through. That clock takes a pause of over 100 ms inside a poll for a step of the wall clock, and leaves it out.
- Long passes made `awake`, which gained 10 ms a pass, fall up to 950 ms behind in a crowd, so fresh requests would have got no-bids afterwards. It now also moves to the time of the fourth tick before.
- The scripts run HAProxy with one thread. With eight, a stalled thread's requests were dated up to 115 ms too late while another kept the clock moving. With a queue and a clock for each thread the worst was 10 ms.
- Two new tests passed on the old files at first. One was too lenient. In the other, HAProxy read the clock anew whenever it interrupted the Lua loop that stood for a pause.

**Tests.** `BalancerClocksTest`. Each case failed with the old file, or with its part of the fix taken out. The three scripts pass unchanged.

**Cost.** With one thread, `wrk` and a stand-in that always bids, on a busy machine, a bid request took about 60 µs of HAProxy's time, up from 42, and 37 µs of nginx's, up from 27.
A client that keeps its pipeline full gets only no-bids until it runs empty. HAProxy's check is good to 10 ms either way, which is inside the 20 ms that a bid keeps in hand.

**Left open.** A pause between the check and the send still makes one bid a thread late, as in the bidder. From reading: HAProxy can't date a connection that waits because `maxconn` is reached,
and misses a pipelined request if the answer before it took several passes and has been acknowledged.

This fix had [side effects and a gap](bug-balancer-fixes-side-effects.md), which were mended later.

## The relay hid a stalled thread

Another independent tester, also a model, stalled one of HAProxy's two threads, and 19 of 323 bids were late on connections that had begun with a notice.
A relayed request is dated on the inner connection, which may belong to a thread that ran all along. The relay now notes how far its own thread was behind when it read a request, and takes that off the deadline.
A pause of the whole process is so counted twice, which can only cost a bid. So can the usual lag of up to 3 ms.

**Tests.** `BalancerClocksTest.theRelayCountsTheWaitForItsOwnThread`, which fails without the fix, and the script `wire_haproxy_relay_hides_stalled_thread`, which then had no late bid of 415.
`knownIssueAPauseAfterHaproxysLastCheckMakesABidLate` shows what no rule can see.
