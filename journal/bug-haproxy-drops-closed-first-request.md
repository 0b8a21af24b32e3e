# HAProxy dropped a first request whose sender had already closed

**Found by** an independent tester, which was a model. The fixes of [bug 28](bug-28-balancers-drop-wins.md) and its [side effects](bug-balancer-fixes-side-effects.md) caused it, and b6e10370's file did not have it.

**How it showed.** Senders wrote one win and closed in the ordinary way. In reloads 101 of 3,139 such wins were lost, and with HAProxy 40% full, 114 of 774. A half-closed first request often got no answer.

**Cause.** The frontend starts as TCP and switches to HTTP. If the end of the connection was read before the switch, `http_wait_for_request` takes it for a switch to HTTP/2 and ends the stream.
Couriers hid that behind the relay. We had then sent notices round the relay when HAProxy is stopping or crowded, and called that "bug 28 again", where it was worse.

**Fix.** A connection that has ended is never switched. It is relayed, even in a reload or up to 80% full, and beyond that its notices go straight to the couriers, which frees its slot.
It is relayed to a frontend of its own that is HTTP from the start, and both share their rules.

**Rejected.** Passing such connections to the bidders as TCP needs no inner socket, but a fifth list of bidders, and loses the retries and the stamp.

**Tests.** Two in `HaproxyLimitsTest`, on HAProxy 2.6.12 and 3.2.0, and the script `wire_haproxy_drops_closed_first_request`.
Our first tests passed without the fix. A new connection is read once before it is polled, and that read does not see the end. The connection must be accepted first, and the bytes and the close come later.

**Cost.** One Lua call for each new connection, which was not measured.

**Left.** Over 80% full, a sender that half-closes with its first request gets no answer, though its wins are kept. And once a stop that is no reload has closed the inner socket, such a win on a connection that was opened earlier is lost.

## What that fix broke

At first every relayed connection went to the new frontend. `BalancerClocksTest` passed four times, and then failed in CI: a bid request that was pipelined behind a slow win got the date of that win's answer, so its bid could have been late.
With 40 such clients on a busy machine it was 77 of 1,000 requests, and none with the file from before. A connection that is HTTP from its start seems not always to be watched while its first request is served, so the next one is read a pass later. We did not confirm that in the source.
Now only connections that have ended go there, as they have nothing more to read, and none of 2,400 was misdated. The test shows this bug only by chance.
