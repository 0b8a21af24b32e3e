# HTTP/2

## The problem

Half of a bidder's CPU is TCP's cost for each packet, and only several requests to a packet can lower it. HTTP/1.1 pipelining does, but few clients use it. We meant to keep HTTP/2 if it gained 1.3 times.

## The experiment

`a0d3921` serves clients with prior knowledge on Netty's `Http2ConnectionHandler`, above the same sockets, turns and router. `790a6d9` removes it. One bidder with one thread spoke both versions, in alternating runs on a shared EPYC.

| Client | CPU in µs a request: HTTP/1.1 | HTTP/2 | Gain |
|---|---|---|---|
| HAProxy 2.6 in front, with the benchmark's requests at 30,000 a second; median and range of ten | 18.0 (16.4–21.7) | 15.7 (13.0–19.6) | 1.14 |
| The same, p99 in ms | 3.1 | 5.2 | |
| `h2load`, one body again and again, 256 in flight: on 256 connections, against 8 | 15.3, 14.1 | 7.0, 6.4 | 2.2 |
| `h2load`, one at a time on each of 256 connections | 15.3, 14.1 | 21.0, 20.0 | 0.7 |

`h2load` passes the test, but on a request whose whole auction stays in the cache, and in batches that only a saturated thread sees. With real requests at a usual load the gain was 1.14, before brokers,
the ledger and notices dilute it. The last row puts the codec's own cost at about 6 µs when cold. The experiment rewrote each request as HTTP/1.1 to share the reader, which is a small part of that.

## How it would keep the deadline

A turn's bids are checked against their deadlines and the flow-control windows before anything is encoded, and a bid that would have to wait becomes 204. The frames then leave in one guarded send, by the earliest deadline.
If the kernel cancels it, the connection must close, as the windows and the header table have moved on. So one freeze costs a hundred requests their answers, where HTTP/1.1 costs one.
Time that a request spends waiting in the client for a free stream can't be seen at all.

## Why it went

It missed 1.3 with the client that we ship, and makes the bidder dearer for an exchange that negotiates it and then keeps one request on each connection. It would also need its own rationing of notices, bounds on unfinished requests and draining.
A state machine of our own above Netty's frame reader might pass: pipelined HTTP/1.1, which has no codec to pay for, [cost 12.6 against 17 to 21](turns-and-shedding.md). We did not build one.
