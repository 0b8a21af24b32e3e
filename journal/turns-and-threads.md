# Turns, threads and the rest of the loop

**Today** a turn lasts 2.7 ms times the thread's idle time over its busy time, from 1 to 10 ms (`Gathering`). Connections sit on as few threads as carry them with ease, and move
when one is over 75% busy (`Balance`). A busy thread that waits for its processor moves to an idle one (`BusyMeter`).

Unless a figure says otherwise it was taken on a 32-vCPU EPYC at a load average of 30 to 190. Paired CPU times survive that, and latencies do not.

## The bound

A sleep and wake-up costs 81,000 cycles or more, and the first requests after it run from cold caches. Together that is about as much as ten warm requests, for every turn of every thread.
So the cost follows the number of turns a second over all threads, and only latency limits how few there can be.

## Turns

| Rule | Outcome |
|---|---|
| 24 requests, from 1 to 4 ms (`8187283`) | At 2,000 requests a second: 108 millicores in the request thread, 7 in the accepting thread's tick, and 150 in all |
| 0.9 ms of work, from 1 to 10 ms (`f25bf3bb`) | Beside it at the same time: 84, none and 119. But on a quiet 8-vCPU machine a thread at 70% of its capacity still took turns of 1.3 ms, with a median of 1.9 ms against the floor's 1.2 |
| **In proportion to idle over busy time** | Chosen. It is shorter for a busy thread, whose users want the tail, and longer for a middling one. At 12,500 a second it took 5% less than the row above, in one run whose generator was starved, so that is only a hint |

The gain at 2,000 a second is mostly bought with latency: the median went from 4.5 to 7.6 ms. With the turns of `8187283`, the new loop alone [cost the same](request-loop.md) as the old. We have no tail for the 10 ms turns from a quiet machine.

A request is dated from the poll before, so a nap counts in full against its deadline. Turns are therefore held to a quarter of the shortest time that recent requests have allowed. An idle thread still polls every 4 ms, since
nothing tells it how short the next request's deadline is. Sizing turns by work would have cut notices to 128 in 10 ms, so a thread takes no nap while any wait for their ration.

## Threads

Connections used to be dealt out evenly and never moved. A light bidder with a thread for each processor paid for all their wake-ups, and a thread that fell behind stayed behind.
Only a connection that is between requests moves, so nothing but its socket changes hands. Each move is booked at once, or several threads would count on the same room.

In a failover a lone request thread had shed while it shared a processor with the machine's network work and others stood idle. Our first cure moved it to any other processor. With a rival that took 13% of its processor, on two processors that others also used, that was
worse than staying: it ran 56–87% of the time, against 71–88%. It now moves only to one that `/proc/stat` shows as idle. We had no idle processor to show a gain on, so **that gain is unproven**.

## The rest of the loop

Each row is the request thread's CPU by `duel`, against the same build without the change, with its 95% interval. Each side is one process, so a point either way may be the compiler's luck.

| Change | Ratio | Outcome |
|---|---|---|
| Edge triggering for quiet sockets | 0.974 (0.967–0.985) | Taken. Level triggering looked at each socket again a turn later, from cold caches. A socket goes back to it after a full read or a hang-up, so no edge can be missed |
| Reno on the bid sockets, where the machine's default is BBR | 0.987 | Taken. An earlier run on the C floor gave 0.971 |
| Touching 16 connections' objects before reading any | 0.990 | Not taken, as it is within that luck |
| The JVM's default inlining limits | 0.979 | Not taken. The compiler took 1.2 µs more a request in the same run, which is more than it saved |

Before those, the profile gave polling 4,900 cycles a request, framing 1,400 and the loop with its routing and metrics 7,800, against bounds of 3,200, 200 and 400. That last stage is still far from twice its bound, and has no peak.
About 2,000 cycles are the entries to the C library and the kernel, 1,300 the first touches of a connection's three objects, 700 the copies between native memory and arrays, 700 the clocks and 500 the metrics. Its bound left most of those out.

We did not try to save the bare ACK that a request of two packets draws. Linux sends it when more than one full segment is unacknowledged, at the latest when the bytes are read, and we know of no socket option that stops it. A larger MTU does.

## Memory

With 40,000 campaigns a bidder has about 85 MB of live objects and 150 MB of JVM: code, classes, the collector's tables and the C heap. So 200 MB resident is out of reach of any option.

| Options | Resident | Through two edits of all campaigns |
|---|---|---|
| As they were, and are | 289 MB | 25 pauses of 160 ms in all, the longest 35 |
| 16 MB young, regions of 2 MB, 15–25% kept free | 251 MB | 48 pauses of 300 ms in all, the longest 24 |

## The rehearsal

It still pays. A fresh bidder's first 10,000 requests took its thread 51 µs each with it, and 83 and 82 without, where later ones took about 30. The busy machine will have cut the rehearsal short, and the figures include
256 new connections. It also carries the test that a request leaves no garbage, so it stays, with one thread in place of two.
