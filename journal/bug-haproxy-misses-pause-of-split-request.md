# A request that began in a pause of HAProxy and ended after it could get a late bid

**Found by** a fixer, which was a model, while it worked on [idle connections](bug-haproxy-pause-ages-idle-connections.md).

**How it showed.** In a stall of 300 ms, such a request was dated about 230 ms after its first byte.

**Cause.** Three places forgot the pause before the request was whole.

| Where | What it forgot | Fix |
|---|---|---|
| A connection that has had an answer | Rules run when the request is whole, and `awake` has caught up by then | Each thread keeps its last 1,000 late ticks. A request that began over 5 ms ago is dated by what `awake` was then |
| A connection's first request | Its first byte was dated by `proc.awake`, which another thread keeps going | It is dated by its own thread too |
| The relay | Its wait was reset by more bytes, until the request's first line had ended | It is reset by the last answer |

We first fixed only the first, and the test's case for a new connection still failed.

**Tests.** In `BalancerClocksTest`, `haproxySeesAPauseInWhichOnlyARequestsStartCame` replaces the known issue's test, and `theRelayCountsTheWaitForItsOwnThread` has a second case. All six cases failed first.
`aRequestThatBeginsAfterAPauseOfHaproxyIsDatedByItsFirstByte` and `wire_haproxy_pause_ages_idle_connections.py` show that later requests keep their dates.

**Cost.** A request that comes in parts may get a no-bid if it begins within about 40 ms of a pause's end. There is one more call to Lua for such a request and for a connection's first bytes, which was not measured.
