# Serving sockets in rounds

The rounds remain, but the loop around them is now [our own](request-loop.md).

## The problem

Take away the kernel, the JSON reader and the auction, and a bidder's profile still had 16% of the process in Netty, framing and
routing, with no line above 1%. The samples sat on the first touch of each object: the registration, the channel, its
configuration, the pipeline, four handler contexts, the receive handle, the outbound buffer and six objects of our own. A
connection's turn comes every few hundred requests, and by then all twenty have left the cache.

## What the kernel alone costs

To see what was worth attacking, we wrote a C server that only reads and answers 204. It ran in three variants at a time on the
shared Xeon, each with its own generator at 20,000 requests a second. Figures are CPU in µs a request, and each cell is one run.

| Variant | Beside epoll with a 1 ms nap | |
|---|---|---|
| Edge-triggered epoll | 11.2 / 11.3, 11.0 / 13.1, 10.1 / 9.3 | No clear gain |
| io_uring: multishot receives, registered files, one submission a turn | 11.9 / 11.3, 12.3 / 13.1, 11.5 / 9.3 | None, and it answered a tenth fewer |
| An IPv4 socket in place of a dual-stack one | 7.7 / 8.3, 11.8 / 14.0, 10.9 / 10.4, 11.4 / 12.5 | Perhaps 7%. Not taken: it would not apply to a wildcard address |
| Reno in place of BBR | 7.8 / 8.3, 12.8 / 14.0, 12.9 / 10.4, 10.9 / 12.5 | Within the noise, and the operator's choice |
| A 2 ms nap | 9.9 / 10.9 | Not worth another millisecond of latency |
| No nap, and one socket at a time | 12.6 / 10.9 | |

We had hoped for something from io_uring, for the second time. So the kernel's 9–13 µs stay, and they are half of the 20 µs that
1.2 M requests a second in 24 cores allows for everything.

## Options

| Option | Outcome |
|---|---|
| A loop of our own on `epoll_wait` | Not built. It would save one hash look-up more, and need its own timers, task queue and wake-ups |
| Keep the channel, and read from a second epoll set | Not built. Each arrival would wake two watchers |
| **A handle of our own on Netty's loop** | Chosen. Netty 4.2 lets anything with a descriptor register |

`DirectSocket` is that handle. Systems without epoll, and [at first](https-and-gzip.md#half-the-cost-again) TLS, keep the pipeline, behind the same interface and under the same
tests. The request reader is lent to a connection only while it has bytes, so one reader serves nearly all requests.

With the sockets in hand, a turn could be reordered too. A **round** reads up to 32 sockets, handles all 32, and then sends all 32.
The kernel's receive path, our code and the kernel's send path each run 32 times in a row, and no longer evict each other for
every request. A bid's money is now settled by a callback, a few hundred microseconds after it was reserved. The deadline is still
checked by the send itself.

Bidders ran side by side on the same processors, one thread each, at 20,000 requests a second. CPU of the request thread, in µs a request:

| | Run 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Pipeline (`f49ea02`) against rounds (`8a83452`) | 38.6 / 30.9 | 37.1 / 30.4 | 30.2 / 26.5 | |
| Rounds of one socket (`-Dround=1` in that commit) against 32 | 31.7 / 27.7 | 32.9 / 31.3 | 33.9 / 33.9 | 41.6 / 36.8¹ |

¹ At 15,000 a second, on separate processors.

So 12–20% in all, of which the reordering is 0–12%. We expected twice that from the reordering. Our very first comparison showed no gain
at all (38.3 against 39.4). It had the two bidders on different processors, which on this host differ by more than the change, so
all later ones shared them.

## What went wrong

- Netty takes a socket out of epoll when asked to watch nothing, and then can't put it back. A connection that was held back never
  resumed. The pipelining test caught it. A paused socket now asks for edge triggering alone.
- Sampling every 300 µs made the profiled bidder up to half as dear again, since each timer interrupt leaves the virtual
  machine. The first profiles overstated the kernel for that reason.

## Shedding by the length of a turn

This rule was [later replaced](turns-and-shedding.md#shedding).

A request used to be shed only once it had waited 35 ms. So under sustained overload the queue stood at that length, and any hiccup
on top made answers late: 0.96% at 130% of capacity. The length of the queue does not decide how many bids are made. The CPU does.

Now, when a turn follows one that took over 8 ms, only its first 8 ms are served in full. If a shed request costs half of a full one,
turns settle at 10 ms at 130% of capacity. One long turn sheds nothing, so a burst or a pause is still served in full. With 4 ms, a
closed-loop client with 256 connections to one thread would have had a third of its requests shed, by calculation; we did not try it.

At 300% the old rule still takes over, and nearly all bids stop. Dropping it would keep about 15% of them, but those would leave within
a few milliseconds of their deadlines, where a lost processor makes a late bid. We left it.
