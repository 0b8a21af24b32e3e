# What makes the tail through a bulk edit

## The problem

`bench --scenario latency` edits the prices of all 40,000 campaigns and then their end times. Its worst second has a p99 of about 100 ms, against a target of 5. [cost-of-edits.md](cost-of-edits.md) blamed the collector. **The target is still missed, and the figure has not moved.** This entry says what does not cause it.

## Options of the bidder's JVM

Each run had 8 vCPUs of an idle EPYC for all thirteen nodes and the generator, with `--capacity 26000 --bidder-threads 1 --duration 25s`. Four ran side by side. Only the bidders' options differed.

| | Worst second's p99, ms | Longest pauses in the edits, ms |
|---|---|---|
| `76440c80` | 80, 22 | 13, 5 |
| `f6bb2d79` | 160, 116 | 14, 8 |
| A young generation of 12 MB | 116 | 11 |
| The full warm-up | 101, 118 | 15, 15 |
| Both | 101, 328 | 11, 25 |
| ZGC and the full warm-up | 334, 224 | None |
| No speculation (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 136 | 9 |

The tail stays without pauses, and without deoptimisation. It lasts three or four seconds, which is about as long as the ledger works on the edit. The release's two runs were the best of the twelve. [Later runs](#the-waits-measured) show no regression.

## A request thread with a processor of its own

The generator had one processor, the request thread another, and the ledger, the broker and the bidder's other threads shared a third. This is one run, at 8,000 requests a second on 512 connections.

| Seconds | p99, ms |
|---|---|
| Before and after the edits, which is the naps | 10.4–11.6 |
| Eleven of the fourteen in the edits | 10.4–12.5 |
| The other three | 19, 27, 25 |

The log has exactly three long pauses, of 17, 26 and 27 ms, at about those times. The collector's threads shared the ledger's processor. In the two runs before it, the request thread's own CPU time barely rose through either edit, so requests do not become dearer.

So we take most of the benchmark's 100 ms to be waiting for a processor, while five ledger nodes apply the edit and compile its code.

## The waits, measured

We ran the same benchmark again on 8 vCPUs, four side by side, and read each thread's `schedstat` four times a second, with [this script](tail-through-edits.patch). *Apart* gives the bidder two processors, the generator two, and the other twelve nodes four.

| Worst second's p99 in three runs, ms | Sharing all eight | Apart |
|---|---|---|
| `76440c80` | 180, 54, 116 | 136, 42, 69 |
| `e0de861b` | 132, 58, 71 | 34, 25, 41 |

**So there is no regression.** The release's 22 and 80 ms were luck.

| In one second of `e0de861b`, sharing | Quiet | The three worst of each run |
|---|---|---|
| The ledger nodes' cores | 0.5–0.9 | 1.6–4.3 |
| The request thread ran, ms | 400–540 | 390–700 |
| It waited for a processor | 29–35 | 45–230 |
| The generator's thread waited | 54–73 | 120–410 |
| The bidder's pauses, in all | 0 | 3–41 |

The generator waits longer than the bidder does, and its waits count as the bidder's latency. It also makes the edit in its own JVM, whose compiler takes up to 0.4 s in such a second.
Apart, the request thread waits 18 to 86 ms in the worst seconds, and two of the nine worst had a pause of 22 and 44 ms.

Linux lets a thread ask for a shorter time slice, with which it takes a processor sooner when it wakes. We set 0.3 ms from outside, with `sched_setattr`, on a busier host than the one above:

| | Worst second's p99, ms |
|---|---|
| As it is | 160, 201, 159 |
| For the request thread | 124, 242, 190 |
| For the generator's thread too | 179, 45, 227 |

The waits did not fall, so nothing was built. Each node has a session, and so a share of the processors, of its own, and a thread that needs 60% of one is then over its share. That is an inference.

## With the bidder apart, and a generator that makes no edit

Later we gave a bidder two processors and `lab/measure/flood.c` a third. One ledger node, a broker and the script that sent the edits shared a fourth, so each edit reached the bidder over about three seconds. The host's other 28 processors were overloaded. We read the request thread's `schedstat`, and the logs of safepoints and deoptimisations, each second.

| Requests a second; the thread's share of a processor | Build | Worst p99 in the price edit, ms | In the edit of end times | In a quiet second, from the fifth on |
|---|---|---|---|---|
| 18,000; 42% | `cfa92099` | 10 | 10 | 10 |
| 34,000; 68% | `cfa92099` | 17 | 14 | 21 |
| 30,000; 60 to 70% | `cfa92099` | 22, 28, 18 | 26, 10, 19 | 16, 18, 24 |
| The same, in turns | With price edits rehearsed | 20, 23, 16 | 24, 19, 24 | 17, 11, 12 |

**So the target of 15 ms is met at 42% and missed at 60 to 70%,** by about as much as this host's quiet seconds miss it. What holds the request thread:

- **No part of the edit runs on it.** Its CPU time rose by a tenth at most.
- **Pauses.** The two edits have four to six young collections, of 3 to 16 ms. We read the phases of one of 10 ms, and 8.5 were copying. A nap makes a quiet p99 up to 10 ms, so one such pause is enough.
- **The other processor.** In the worst second it waited 100 ms for one, where a quiet second has 5 to 30. The optimising compiler took 320 ms of that second, and the links 100.
- **Deoptimisation.** The rehearsal had never changed a price, so the first real change threw away `Lists.search` and `Slices.reserve` in three runs of three. It now moves half of its prices a little in each act but the first, and lets the index lag for 200 ms. Neither was thrown away in three runs since, and the start costs the same. The gain in p99, if any, is within the noise. `Prices.isOverdue` and `Reservations.noteRefusal` still went in two runs of three each, we suppose on races that one thread can't rehearse.

Our first version lagged in the first act too, before the campaigns were indexed. A quick rehearsal then made no bid at all, which `RehearsalTest` caught.

One run of `bench --scenario latency --capacity 13000` with everything on those four processors had a worst second of 155 ms. Its median answer took 32 ms, so it shows a full machine, and nothing about edits.

## Wrong guesses

- **Deoptimisation.** The first edit does throw away compiled code in `Prices.isOverdue`, `Slices.reserve`, `Permit.isSuperseded`, `FundedSlots.recheck` and `Slots.remove`. A first run without speculation seemed to halve the tail. The table above showed that it does not.
- **Our own rig.** With 64 connections it showed 93 ms for seconds on end beside an idle request thread. A connection carries one request at a time, so a round trip of over 8 ms queued requests in the generator. `bench` has the same knee, at its connections divided by its rate, and it may magnify short stalls there too.

## What stands in the way

1. A quiet second's p99 is already 5 to 10 ms in `bench`, because of the naps.
2. A young collection in an edit takes 5 to 15 ms. The two edits make 360 MB of garbage, and what survives is probably the new listings, the waiting definitions and new postings. Definitions are 100 MB of it in three copies, and postings 70. Finding the exclusion keys made about 20 MB, and now makes none; that was not timed by itself.
3. In `bench`, the ledger's own cost for a bulk edit, on processors that it shares with the bidder and the generator. Five nodes take 4 to 5 of the 8 for about three seconds.
