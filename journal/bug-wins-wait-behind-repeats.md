# Wins waited unread behind repeats, where a kill could take them

**The promise.** Only a death before its first write can lose a win, and that gap is as short as the hardware allows.

**How it showed.** The listener's `KnownIssuesTest` showed it: a win behind 300 repeats on one connection was not read while the bidder held floods back. [Two](bug-repeats-keep-new-wins-unread.md) [fixes](bug-repeats-lose-busy-senders-wins.md) had chosen better whom to leave unread, and each left a case.

**Cause.** Every repeat kept a place in memory until the ledger had answered it, so the bidder could read repeats only as fast as the ledger answered. But a win can be reached only through the bytes ahead of it.

**Options.**

| Option | Outcome |
|---|---|
| Answer 204 from a cache of committed wins | Not built. It does nothing for a replayed log, or for wins that other bidders took |
| Answer a likely repeat 503, and forget it | Rejected. The guess can be wrong, and some senders never retry |
| Spool every win during a flood | Rejected. New wins would get 503 too, and queue behind the repeats |
| **Spool the likely repeats at once** | Chosen. The spool keeps each once, so a repeat costs a look-up and a share of a sync |

**Fix.** With 5,000 wins awaiting receipts, nine in ten of them repeats, a win that `Surplus` takes for a repeat goes to `PendingWins`, and gets 503 when that has it on disk. Nobody is held back for repeats any more, so `hasRoomForFloods`, the 20 ms rule and the limit of 80,000 are gone. The thresholds now count only the wins that await the ledger. Counting all in memory, the repeats that wait for a sync would have kept the flood "on" by themselves.

The plan was to delete the listener's queue of flooding connections too. It stays, as an order and not as a gate: without it a light sender would wait a whole round of 16 KB reads from every flooder.

Answers leave in order, so one repeat that awaits the ledger keeps the places of all the spooled ones behind it. A thread has 262,144. From three quarters of that, the committers wait only 0.5 s for receipts. Those early 503s don't lower the share of bids while most wins are repeats, and do otherwise, or a real overload would have hidden from the throttle.

**Measured** on four busy processors, with a bidder of one thread 150 ms from the ledger, and two kills in each run.

| Run | Lost |
|---|---|
| `stress_repeats_lose_busy_senders_wins`: 60 connections of repeats, and one of new wins | 0 of 7,887 |
| The same with 10 such connections, and nine repeats before each new win on its own connection | 0 of 7,839 |

In the second the flood was about 26,000 repeats a second, of which 44% got 503. That run does not show the old loss: on the last release it counted 0 lost too, but only 3,761 of its 8,000 wins had reached the bidder by the kills, since the connection was held back. The listener's test is what failed before.

**Tests.** `HttpListenerTest.aWinIsReadThoughItsConnectionAlsoFloods`, and two cases of `NoticeCommitterTest`. The path that runs short of places was not reached on real processes.

**Cost.** A flood gets 503s where it used to be slowed, and takes as much of a thread as its ration allows. A replayed log goes to disk at the speed of the sender, and spooled wins queue behind it, with their money claimed.

**What is left** is the hardware's: a flood faster than a thread can read leaves wins in its own sockets, and so does a memory that is full because both the disk and the ledger have stopped.

## A refused win that only memory had

A forwarded win that the ledger refuses is kept in a `*.refused` file, since the books may be the wrong ones. That write was not awaited. If it failed, the win's segment was kept instead, and a win that had never reached a segment was dropped.

The batch now stays pending until the file is synced. If the disk fails, the batch is sent again, and the next refusal tries again. That needs no state of its own, so the flag that kept a segment is gone. A separate queue of refused wins that await the disk was not built: it would have needed its own retries, and its own place in the drain's count. `NoticeCommitterTest.aRefusedWinThatWasOnlyInMemoryIsKept` replaces the expected failure.

## Two notices that differ only in their multiplier

With a price of zero they have the same kind and cost, so the spool took the second for a repeat. The multiplier is now part of what makes a repeat.

## Tried by another

A model that had not written the fix ran each of these once on e0de861b, with one ledger node and one bidder. Every win ended on record once, including those that the kill left unanswered.

| Fault | New wins | Got 503 | Lost |
|---|---|---|---|
| Six connections pipeline 298,400 repeats, the ledger is killed, and 10 s later the bidder | 400 | 322 | 0 |
| Both are killed, and every 97th byte of all five `*.recent` pages is changed | 80 | 36 | 0 |
| The same, with the five copies zeroed instead | 80 | 35 | 0 |
| The same, with the pages cut to a third | 80 | 35 | 0 |

A page and its copy were never damaged together, and a refused win that only memory has was not tried.
