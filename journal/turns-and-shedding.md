# Turns that follow the load, and shedding only what lasts

Both rules were replaced: see [turns-and-threads.md](turns-and-threads.md) and [overload-rule.md](overload-rule.md).

Figures are a one-thread bidder's CPU in µs a request, from interleaved runs on a shared EPYC.

## Light load

At 2,000 requests a second, a request cost three to four times what it does at 60,000. Only a quarter of the profile was waking and polling. The rest was the same code, run from cold caches for two requests at a time.
So a turn now lasts as long as 24 requests take to arrive, from 1 to 4 ms. Longer turns would break a p99 of 5 ms.

| | 1 ms turns | `62d9915` |
|---|---|---|
| 2,000 a second | 58.6, 83.8 | 46.1, 66.5 |
| Its p50 and p99, in ms | 0.1 and 1.1 | 2.4 and 4.4 |
| 45,000 a second, pipelined on 8 connections | 21.1 | 12.6 |

Idle ticks went from 2 to 4 ms, and the accepting thread's from 5 to 10, or none with TLS. They can't go altogether, as they are what [dates a request](request-arrival-time.md). The kernel's own age of a connection counts in ticks that stop when
a processor is paused, which errs in the unsafe direction.

Pipelining used to stop the naps, because most connections were ready at each poll, which is also how a client that waits for its answers looks. The two differ in that such a client brings exactly the same number of requests each turn.
A connection's answers now also leave in one send, behind the earliest of their deadlines. If that has passed, they are sent one by one. A stall inside that send can make several bids late and not one, but only for a client that pipelines.

## Bursts of other work

Closing 3,000 connections at once held every answer up for 43 ms, since a close takes 18 µs and Netty runs tasks for up to a second before it polls. Closes are now tasks, and tasks get 1 ms of a turn or a third of a long one.
The same close still gave a p99 of 29 ms in one later run, as each end of input is read in the turn in which it comes. Taking over a new connection costs a request thread 5 µs.

## Shedding

Two turns of over 8 ms used to start the shedding, and in a real failover that shed 10% of the requests. At 90% load a queue shrinks by only a tenth each turn, so any pause of 10 ms set it off, although the queue was going.

| Rule | Outcome |
|---|---|
| Shed at an age of 35 ms, and at 20 ms once turns have been long for half a second (`62d9915`) | A step to about 90% still shed 2%. An age counts from the turn before, so 35 ms is a real wait of about 17 |
| **The same, but a passing queue only at the age when a bid would be refused anyway, and time in the accept queue left out** | Chosen |

Shedding by age needs no estimate of capacity. If a shed request costs half of a full one, a limit of 20 ms settles turns at 10 ms at capacity, and at 17 ms at 1.8 times. `bench --scenario overload-limit` on `790a6d9` gave
a median of 16 ms and no late answer at 1.8 times, with 46% of the bids that it made at capacity, and 4% late at twice. That limit is the kernel's, and so it falls whenever the auction gets cheaper.

Before a request is read, all that is known of its value is its exchange. So each thread tracks how often an exchange's requests bring a bid, and the poorest are shed at half the age. We have no workload with unequal exchanges, so this has only unit tests.

## Tried for the kernel's half, with no gain

An IPv4 socket in place of a dual-stack one, again: 15.9 against 16.5 in the one quiet pair, and either way in the others. The kernel's profile is flat, with no line above 1.6% but the waking of the client. The guard adds about 1.5%, and all of the
listener's Java about 3%.
