# Bug 28: both balancers dropped the wins of senders that left

**Found by** an independent tester, which was a model, with `wire_known2_balancer_drops_wins`.

**How it showed.** Over TLS, HAProxy kept 0 of 20 wins whose senders reset the connection. Of 100 that were pipelined before a close, HAProxy kept 20 and nginx 40.

**Cause.** Both take up one request at a time, and discard the rest of a connection once it has failed. HAProxy also discards a request that it reads together with a reset.

## Options

| Option | Verdict |
|---|---|
| Relay notices as TCP on a port of their own, as the tester did | It keeps the wins, but URLs that exchanges hold lead to the old port. A relay can't repeat a notice whose bidder dies with it, try another region after a 503, or drop cookies |
| The same on one port, chosen by the first bytes | The same losses, and bid requests that follow a notice get no stamp and no no-bid |
| A TCP relay in front of HAProxy's own HTTP side | It passes the end of the connection on, so nothing changes |
| **Leave the routing as it is, and send again what a departed sender left unanswered** | Chosen. A notice is safe to repeat. Ports, URLs and bidders stay as they are |

## Fix

**nginx** runs a `post_action` after every answer, even a failed one. If the kernel says that the connection is closed, Lua takes the raw socket, reads the rest, and sends it to nginx's own port.
A zero byte at the end makes nginx close that connection. Without it each one stayed for a minute. A last request would also do that, but could complete a request line that was cut short.

**HAProxy** gives no access to what its HTTP side has read. So a connection that does not start with a bid request first passes a TCP relay inside the process, where a Lua filter notes request lines and counts answers.
When the connection ends, tasks send the unanswered notices to the HTTP side. With TLS, bytes that come together with a reset never reach the filter's payload callback, but can still be fetched when the stream ends.

## What went wrong on the way

- The first version sent every leftover notice at once. A few senders with 3,000 short request lines each used up HAProxy's file descriptors. Now senders take turns, with one notice each.
- One task then held many sockets, and read their answers in turn. That **crashed HAProxy 2.6.12**, which spins on a Lua socket with unread data and aborts (mended upstream in 56e73df37). Only a run with four threads and 1,500 random senders showed it. Now each task has one socket.
- nginx's Lua client offers no TLS 1.3 by default, so it could not reach a port that allows nothing else.
- Sending again when the request's direction ended doubled every notice of a sender that closes in the ordinary way. It now waits for both directions.

**Tests.** `HastySendersTest.everyWinArrivesThoughItsSenderLeavesAtOnce`, for both programs, with and without TLS, and `nginxKeepsTheWinsOnAConnectionThatBeganWithABidRequest`. All failed with the old files.
The script passes unchanged. The tests also pass on HAProxy 3.2.0.

**Cost.** HAProxy needs a second file, and Lua. A relayed connection takes three descriptors and counts twice against `maxconn`. A win whose sender resets often reaches a bidder twice.
With one thread, `wrk` and a stand-in that gave 900-byte answers, on a busy machine, a notice took 170-300 µs of HAProxy's time, up from 30-60. In nginx it went from 28 to 32 µs.

## Left open, in HAProxy only

- **A connection that starts with a bid request** is not relayed. Relaying all took 441 µs a bid request, ten times the old cost, and the relay's extra passes blur a request's date in a crowd. A `notice_url` with a host name of its own never shares such a connection.
  `knownIssueHaproxyDropsWinsOnAConnectionThatBeganWithABidRequest` shows it.
- **Bytes that HAProxy never reads.** After a failed write it does not read the socket again, and after a reset it reads one buffer of 64 KB. Lua can't reach the socket. Random senders that sent up to seven wins a millisecond or so apart, and left at once, lost 0 to 27 of 3,856. nginx lost none.
- **A reset that comes together with the last message of a TLS 1.3 handshake.** HAProxy fails the handshake, so no filter runs: 0 of 5 wins in 2.6.12 and 3.2.0. A close at that moment loses nothing, and nginx kept both. We found it when the test lost this race once.
- Notices that wait to be sent again are only in memory, for about 0.3 s, and go if the process ends then. That is from reading.
- A new connection is not relayed while HAProxy is over a third full, or stopping. The relay [hung or lost wins](bug-balancer-fixes-side-effects.md) then.
