# HAProxy serves only the first pipelined request of a client that half-closes

**Found by** an independent tester, which was a model. It is a regression from b6e10370, by the fix of [bug 28](bug-28-balancers-drop-wins.md). It is fixed only in part.

**How it showed.** New connections pipelined three requests, half-closed and stayed to read. About 20 of 30 requests got no answer. Couriers saved the wins of a relayed connection, but with HAProxy 40% full, 20 of 30 were lost.

**Cause.** HAProxy's `trace h1` on 2.6.12 shows "read0 on connection" during the first request, and "shutdown on connection" at its answer.
`h1_shutw` closes a connection whose end has been read, whatever waits in its buffer. A connection that is HTTP from its start is not read again while it has requests in hand, so it does not see the end. One that `switch-mode http` has converted is still watched after its first read.
The old file owed its answers to that, and only if the end did not come with the bytes: against a stand-in bidder on a busy machine, it lost up to 6 of 20 wins when the half-close followed at once.

**Fix, for the wins of the first read.** The frontend already keeps those bytes in `txn.start`. If the sender has closed by the first answer on a connection that is not relayed, the notices behind the first request go to the couriers. A connection that stays open sends nothing twice.
With the stand-in, a first read's lost wins fell from 16–20 of 20 to 0, or 1 in a few runs.
A converter would get the bytes only up to the first zero, which a compressed bid request may hold, so it is a fetch.

**Tests.** `HaproxyLimitsTest.winsThatCameWithAFirstRequestArriveThoughTheirSenderHalfCloses` failed first in both cases. The fix ran only on 2.6.12.

**Cost.** One Lua call at the first answer of each connection that is not relayed, which was not measured.

**Left.** The answers are still missing. A connection that is not relayed still loses wins that came after its first read, and those behind a later request of that read, if the half-close comes while that one is served.
`knownIssueAHalfCloseBeforeTheFirstAnswerCostsTheOthersAndLaterWins` and the script `wire_haproxy_half_close_cuts_answers` show it.

**Rejected, without a trial.**

- A frontend that is HTTP from its start would answer, but not being watched is what [misdates pipelined bid requests](bug-haproxy-drops-closed-first-request.md#what-that-fix-broke). The outer one also can't relay then.
- The relay could hold the half-close back until all is answered, but we know no way for a Lua filter to do so, and it would not help other connections.
- Relaying every connection that pipelines needs a second slot, which a crowded HAProxy may not have.
- Keeping the first read for the whole connection would cover the later requests. It needs a count of answers and a check at each, which was too much to add without time for another tester.
