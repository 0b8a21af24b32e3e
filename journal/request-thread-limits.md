# What is left in the request thread

## The problem

The aims were 1.35 times 76440c80's answers per CPU-second, five times its rate on one core with all features, and protobuf at 0.8 of JSON. [The last changes](leaner-wire.md) had given 1.05 to 1.09, 2.4 and 0.97.
We looked for a change of design that would close those gaps, and **found none**. This entry has the profile, each trial, and the few small gains that were kept.

The machine was a shared AMD EPYC guest (Zen 3, AVX2) with no hardware counters, whose speed moved by half within minutes. Compare figures only within a row or table. Brackets are 95% intervals.

## Where each microsecond goes

These are µs a request on the request thread, from one profile of each load, with 40,000 campaigns and 39% bids. The first two columns are of e0de861b, and the others have the changes below.

| Stage | Plain, 20,000 a second | All features, 20,000 | HTTPS with gzip, 12,000 | Plain, 2,000 |
|---|---|---|---|---|
| The kernel's sends, which over loopback run the client's receive path | 9.9 | 10.4 | 10.6 | 13.0 |
| Its receives | 2.5 | 2.3 | 2.6 | 3.0 |
| Polls, naps and the deadline guard | 2.1 | 1.9 | 2.9 | 6.4 |
| Inflating | | | 8.7 | |
| TLS, to clients or the store | | 0.7 | 5.9 | |
| JSON syntax | 2.8 | 3.0 | 2.5 | 4.0 |
| JSON fields | 4.4 | 4.5 | 4.1 | 6.6 |
| Matching and pricing | 5.3 | 9.8 | 4.1 | 6.1 |
| Reserving | 1.5 | 1.5 | 1.6 | 2.1 |
| Signing and hashing | 0.8 | 1.5 | 0.5 | 0.9 |
| Writing the answer | 0.4 | 0.7 | 0.4 | 0.7 |
| Notices | 0.6 | 0.7 | 0.6 | 1.2 |
| Framing, the loop, entering the kernel, and with all features the log and the store | 3.6 | 7.5 | 4.2 | 7.5 |
| All | 33.9 | 44.5 | 48.6 | 51.6 |

A profile of `bench` itself, at 15,000 a second, had the same shape. Its only new item was parsing store addresses that the thread had not seen, at 1.1%.

## Changes of design that gave nothing

| Idea | How it was tried | Result |
|---|---|---|
| Read a round's requests, and then match them all, so that each stage's code stays hot | The auction alone, with an auctioneer for each request, and the data caches swept between rounds | Reading and answering took 5.62 µs one at a time, 5.54 in fours, 5.58 in eights and 5.97 in 32s. The copies of the request's state cost what the code gains |
| Start a miss early: read a campaign's sketch as soon as it is shortlisted | The auction alone, priced, against the build with the shared wait below | Matching and answering went from 3.93 µs to 4.26, and to 4.41 with its row too |
| Compile from real traffic alone, since the rehearsal's wide profile may make slower code | Two bidders, one with no rehearsal, which then changed sides | 1.007 and 0.975 times the rehearsed one, which is within a process's luck |
| Huge pages for BoringSSL's sessions (`glibc.malloc.hugetlb=1`) | `duel` over HTTPS | 0.999 (0.983–1.019) |
| Another build of libdeflate | Both in one C program, in turns | The jar's took 7.15 µs a request, and Debian's 7.61 |
| Gather JSON's marks a block at a time, or with `pext` | The auction alone | Reading took 3.49 and 3.58 µs against 3.53. Gathering twice took 4.14, so all of it is 0.6 |

**Wrong guess: that the thread's code was cold.** Reading and matching take twice as long in a bidder as in a loop, and we blamed the kernel's turns for evicting them. So we timed each place in a round of up to 128, at 20,000 requests a second.

| Place in the round | 1 | 2 | 3 | 4 | 9 | 17 | 33 | 49 |
|---|---|---|---|---|---|---|---|---|
| µs to serve it | 25.8 | 15.4 | 13.8 | 13.1 | 11.7 | 11.3 | 10.9 | 11.0 |

Cold code costs about 30 µs even after a nap, which is 1 µs a request in a round of 32. The rest of the difference is money and signing, which the loop lacks, and data that the host's other guests have evicted.

**Java has no prefetch.** A read that is made only to fetch memory must still retire, so the processor stops about 256 instructions later. Misses can overlap each other, but not the work on another request. That is why starting them earlier lost.

**Wrong guess: the compiler's loop options.** Most loops here run a few times, so unrolling them should only cost code. `-XX:LoopMaxUnroll=1 -XX:-RangeCheckElimination` took 0.974 of the time in the auction alone, where two processes of one build had once agreed to 0.1%.
A first `duel`, with counted loops' safepoints off too, showed 0.95. But so did more inlining, and the build that both were compared with was the older process. With three fresh bidders the options gave 1.007 (0.993–1.022), and 1.010 without the safepoints. They were not taken.

## Larger rounds trade latency for it

One bidder switched its round's size by the request's address, so no process's luck is in these figures. The load was 22,000 requests a second, or about 60 a turn.

| Sockets in a round | 16 | 32 | 64 | 128 |
|---|---|---|---|---|
| Request thread | 1.007 (0.988–1.033) | 1 | 0.982 (0.973–0.995) | 0.971 (0.959–0.983) |

A turn's oldest requests are in its first round, and by calculation would be answered about 0.5 ms later with 64, and up to 2.5 ms later with 128 under a full load. They are the ones that set the p99, which must not rise. A bidder of the main job has 20 requests a turn and would gain nothing. So `ROUND_SOCKETS` stays 32.

## What was kept

Each change's figure is from one profile before and one after, in ns a request, unless it says otherwise. A profile's parts move by a quarter by luck, so only the first is well outside that.

| Change | Its own gain |
|---|---|
| [Signing from a saved state](signing.md), since taken out | A win's signature fell from 316 to 128, and the others alike |
| A token's usual fields are written in a row, and not by a loop over their names | A win's bytes took 126 to 162 before, and 143 with a loss's after. Not shown |
| A plain property needs no encoding in a macro | The request's macros fell from 115 to 75 |
| The models' rows and the lists are fetched in one wait | Priced matching and answering, in the auction alone, fell from 4.00 µs to 3.93 |
| The reader notes where the device's id stands | Finding an id had taken 285. It was not profiled afterwards |
| A log member's name is one append | Names had taken 295. It was not profiled afterwards |
| Protobuf's tables have a word for each number, and not for each tag | They had taken 393. Protobuf against JSON was 0.939 (0.921–0.962) before, so the gain is within that interval |

All of them together were timed by three runs of `duel --rate 20000 --warm-up 40 --seconds 80`, on fresh seeds, with ca5f7f10 beside 204431d4. The runs shared a machine of 32 vCPUs with four other duels.

| Request thread | The newer against the older |
|---|---|
| Plain | 0.987, 1.007, 0.982 |
| All features | 0.991, 0.985, 0.974 |

**So they give 1% and 2%.** One bidder that was loaded in both formats in turn, without notices, took 0.928, 0.940 and 0.930 of JSON's time for protobuf. The earlier 0.97 was from another day's machine, and is not this work's gain.

`decisions` found no difference between e0de861b and 5710ae1a in a million requests, with the public samples.

## What stands in the way

| Aim | What it needs | The measurement |
|---|---|---|
| 1.35 times in `bench` | A further fifth off all processes. The request threads are two thirds of them, so nearly a third of those | The kernel is 43% of the thread, and [io_uring gave nothing](socket-rounds.md#what-the-kernel-alone-costs). So over half of all our code would have to go, and its dearest method is 2% |
| The same over HTTPS with gzip | The same | The kernel, libdeflate and BoringSSL are 63% of the thread. Inflating is [at its bound](gzip.md#the-bound), and TLS waits for each session's memory: even setting its buffer's three fields takes 1.2 µs a request |
| Five times on one core with all features | Under half of today's time, or about 25 µs for the whole bidder | The kernel's part alone is 15 µs, and reading 7.5 |
| Protobuf at 0.8 | 6.8 µs less than JSON's 33.9 | Reading JSON is 7.2 in all, and the rules on fields, which both formats share, are 2.1 of that. With a free tape and a free transcoder it would be 0.85 |

The one large lever is still fewer system calls for each request, which needs exchanges that [multiplex](http2.md).
