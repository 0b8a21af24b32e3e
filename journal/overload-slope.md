# One rule for overload

[A later change](overload-in-time.md) withholds later and shortens the queue. **Before it,** a turn served 256 requests, less one for each that is queued beyond 256, and refused the rest. Refusals could take 56% of any second, and the rest was then withheld for a second (`Shedding`). This replaced [the first form](#the-first-form), which had replaced the three states of [shorter-queues.md](shorter-queues.md).

## What was wrong with the first form

It stuck in withholding until the load was under capacity, since it gave refusals less time as clients were held back. It sent withheld no-bids all the while, so 5 to 7% of requests got a late one. Its short quota lapsed every 0.4 s, which was the p99. And its test asked less than the one before it.

## The quota

| Option | Verdict |
|---|---|
| A short quota for 0.4 s after a crowd | The first form. Each lapse lets the queue grow past 256 again |
| Take the last turn's excess off this turn's quota | Tried before, and no better. On paper it can't be: the loop's determinant is the load, so it swings at any load over 1 |
| Serve all if the thread has few connections | It passes the model, and fails a waiting client beside any idle pool. Not built |
| **Take this turn's excess off** | Chosen. The poll says how long the queue is before any is served, so it needs no memory, and it is stable up to four times capacity |

A client that waits for its answers on 240 connections never makes a queue of 256, so it is served in full from the first turn after a burst. An open load settles at 310 to 430, which is 5 to 6 ms at 24 µs an answer and twice that over HTTPS with gzip. The old 5 ms over HTTPS can't be had without memory: those 240 requests take 10 ms, and one turn can't tell the two clients apart.

## The end of withholding

Withholding hides the load, so the thread must try refusing again, and each failed try wastes bids and makes no-bids late. In the model, a hold of 0.5 s left up to 2.1% of the requests with a late no-bid, and one of a second 1.7%. From 2.7 times capacity on, over 80% of the time then goes to bids, or over 70% if a round trip takes 30 ms, which makes each try longer.

So two things are remembered, each for a second at most: the time that refusals took, and a hold. Neither affects a load that can be served in full, and a hold ends as soon as nothing is withheld. The sum over a real second replaces saved time, which could not both ride out a burst and keep the floor: with 300 ms saved, a second could have as little as 35% for bids.

## What its test requires

| | 76440c80 | The first form | Now |
|---|---|---|---|
| All are answered up to, with a refusal at 0.375 of an answer | 2.3 times | 1.6 | **1.9**, and 2.3 with a refusal at 0.28 |
| Waits in an excess | 15 ms | 20 | 10 |
| A pause that sheds nothing | 40 ms, with no limit on age | 25 | 40 with a limit of 100 ms on age, and 25 with the default |
| Withholding ends at 1.6 times, after a heavy overload | In 4 s | Never | In 3 s |
| Time for bids in every second, at any load | None | 40% | 40% |

**The first row can't be restored.** If a refusal costs *r* of an answer and all of a load *L* is answered, the share of time left for bids is (1 − *L r*) / (1 − *r*). At 0.375 that is 40% at twice capacity and 22% at 2.3 times, which the old test required to within a point. So no rule passes both that and the floor of 40%, and we kept the floor. Each case runs with both tests' costs.

## Refusing the least likely bids first

Each thread keeps each exchange's share of bids over about its last thousand requests. A request whose exchange has half the best share loses its quota twice as fast, up to eight times. In the model, two exchanges of equal volume get bids on 40% and 5% of their requests. Blind refusals leave 22.5% of the served requests with a bid, and this leaves over 30% at 1.3 times capacity and over 34% at 1.6.
It gains nothing on our workloads, whose exchanges send alike, and was not measured on a real bidder. A request's length is not used. The price is that an exchange with few bids bears most of a lasting overload.

## What a refusal costs

We made one thread refuse 79% of its requests, and then none, three times in turn, in plain HTTP over 200 connections of loopback. A full answer took 19.5 to 22.7 µs, and the mix 12.1 to 12.4, which puts a refusal at 9.9 µs, or 0.47 of an answer.
By `perf`, about 8.3 µs of that is the kernel's poll, read and write, spread over functions of which none has 5%. So a refusal that cost us nothing would still cost 0.4, and **we changed nothing.** As full answers get cheaper, that share rises.

## Where a failover's seconds go

We gave one bidder of `stress_slow_host_keeps_its_load.py --busy 0.6` its own generator, and read its threads' clocks four times a second, with the JVM's log of compilations and pauses.

| Suspect | Found |
|---|---|
| Shedding's cold code | One deoptimisation, of `Shedding.judge` alone. Three more small methods fell when the wins' answers first queued behind the election |
| The collector | 3 to 11 ms, every 2 s |
| Handshakes | 0.3 ms each, and 0.06 to 0.12 ms to accept. That is 13% of the processor for two seconds |
| The generator | It opened about 310 TLS connections a second, and only 346 when handshakes took 7 ms in place of 16. So the 13 to 16% of the first second that find no connection are mostly its own. In plain HTTP they are 1% |
| Other threads | Saving wins takes 5 to 6%, the links 2 to 3%, and the compiler 1 to 4%, in bursts of up to 110 ms. Counting a new spool took 41 ms once |
| Shedding itself | Seconds with 7 to 11% of idle time shed 20 to 27%. A burst makes a backlog, and clearing one request of it takes two refusals |

The last row had two causes. A backlog [looked twice as old as it was](bookmarks.md), and the thread cleared any that had stood for 0.1 s. We switched settings between trials in one process, in random order, with four such rigs on an idle machine, over HTTPS with gzip.

| Saved time | Others' nice value | Handshakes' | Trials | Lost in the second second, % | From the third on |
|---|---|---|---|---|---|
| 0.1 s | 0 | 10 | 5 | 10.9 (0–20) | 2.3 |
| 0.6 s | 0 | 10 | 15 | 7.1 (0–35) | 1.4 |
| 0.6 s | 0 | 3 | 7 | 15.8 (1–29) | 3.4 |
| 0.1 s | 8 | 10 | 5 | 6.7 (0–17) | 1.6 |
| 0.6 s | 8 | 10 | 8 | 1.0 (0–6) | 1.8 |

These are means, and the trials of one row differ more than the rows do. The others are the compilers, the carriers of virtual threads and the spool's counter. We took 0.5 s of saved time, and left the handshakes as they were.

A second series, of eight trials each in one process on a busy machine, had that saved time. These are medians and ranges.

| | Lost in the second second, % | From the third on |
|---|---|---|
| Without [bookmarks](bookmarks.md) | 5 (0–15) | 1.8 (0–8.1) |
| With them | 0 (0–21) | 0.2 (0–5.0) |
| With them, and the optimising compiler at a nice value of 8 | 0 (0–16) | 0 (0–34) |

So the compiler keeps its priority: we could show no gain, and a cold bidder needs it most when it is full.

## Against 76440c80

All of these ran at once on one 32-vCPU EPYC, three times each, so they disturbed each other: one thread's capacity moved between 20,000 and 38,000 a second over HTTPS. The new build is `84354182` with the other changes of that hour.

| `lab/measure/overload`, median and range | 1 | 1.3 | 1.6 | 2 | 3 |
|---|---|---|---|---|---|
| HTTPS and gzip, old: bids, % | 86 (74–95) | 69 (67–72) | 55 (41–56) | 26 (25–115) | 62 (2–67) |
| New | 63 (53–94) | **65** (58–89) | 78 (64–79) | 87 (86–94) | 94 (54–97) |
| Old: late no-bids, % | 0 | 0 | 0 | 0 | 1.8 |
| New | 0 | 0 | **0.7** (0–3.2) | 0.8 | 0.5 |
| Old: p99, ms | 26 | 4.4 | 4.5 | 13 | 1,730 |
| New | 18 | **18** | 878 | 777 | 1,137 |
| Plain, old: bids, % | 73 (49–90) | 56 (55–75) | 37 (24–93) | 75 (73–98) | 105 (77–112) |
| New | 81 (**31**–82) | 60 (60–63) | 78 (65–88) | 78 (63–86) | 81 (69–94) |
| Old: late no-bids, % | 0 | 0 | 0 | 1.8 | 1.0 |
| New | 0 | 0 (0–1.3) | 0.9 (0.4–6.3) | 0.4 | 0.3 |

No bid of 877,000 was late, and every win was on record. In the first second after three times capacity, a load of 0.6 had none shed in five of six runs, and 6.8% in the other.
`stress_shedding_outlasts_its_cause.py` passed once, with 20,800 bids a second before its burst and 19,669 after, and none shed.
The valley is gone, and late no-bids are under 1% again from twice capacity, where the first form had 5 to 7%. One plain run at 1.0 had 31% with 53% shed, so it must have made fewer bids for each request that it served, which we did not trace.

| The failover, over HTTPS with gzip: % lost | Old | New | Target |
|---|---|---|---|
| Requests a second for each bidder, at 60% busy | 9,900–10,700 | 11,400–12,000 | |
| First second | 26, 35, 35 | 21, 31, 23 | |
| Second | 15, 22, 17 | **34, 18, 14** | 5 |
| Third | 2, 32, 4 | 15, 6, 5 | |
| From the fifth on | 0.7, 0.7, 1.6 | **1.2, 0.4, 1.1** | 0.5 |

The first form's third second of 19 to 68% did not recur, and at most 0.3% were late in any of these seconds. That fits our guess of withheld answers that were reset and dialled again, as withholding now begins later, but we never saw that happen in a trace.
With a slow host at 50% busy, the script passed three times: the slow bidder lost 1.4, 0.6 and 2.4 points more than the others. It first shed under 5% in the fifth second, and had up to 10% in single seconds later.

## What stands in the way now

- **The second second is full.** Half again of 60% is 90%, and the handshakes that the generator spreads over two seconds add 13%. The bidders were 92 to 105% busy in it. A twentieth too much sheds a tenth, so only a cheaper request or handshake, or a fleet that is half busy, meets that target.
- **75% of bids at 1.3 times** needs a refusal at 0.45 of an answer or less. **All answered at 1.6** needs 0.48 to stay within 56% of the time. The real cost is about that, so two runs of three held their clients back.
- **The p99 in an excess** is 14 to 18 ms, where the model has under 10 and 76440c80 had 4. A shorter queue needs the memory that made it stick.
- **A client that redials** is not held back by a withheld answer, and costs a handshake for each. A hold does not notice that.

## The first form

### The problem

- **Shedding stuck.** A client with 240 busy connections was served in full. After a burst it stayed 80% shed, since each quick refusal brought a request that kept the thread in its state.
- **A valley.** The thread withheld only once refusals took nine tenths of its time, so bids fell to nearly nothing first. We saw 20% at twice capacity in plain HTTP, and 1.4% over HTTPS.

### How it was measured

`lab/measure/overload`, on four vCPUs of a busy EPYC. One thread's capacity moved between 27,000 and 63,000 a second from step to step, which made the first two comparisons nearly useless. From the third on, all builds got the same rates: multiples of the median of three measurements of each. Even so, only differences of 20 points mean much.
Cells are bids against those at capacity, as a median and range. No bid was late in any run, and every win was on record.

### Options

| Rule | What it gave | Verdict |
|---|---|---|
| No memory at all: serve for 20 ms of a turn, refuse until 29 ms, withhold after | **45% at a load of 1.0**, against the old rule's 98, and 38 to 47% above. With 10 and 16 ms, 91% and then 51 to 57% | A long queue makes its sockets cold, and so sustains itself. The caches are a memory that no rule can refuse |
| Serve 256 a turn, refuse for three quarters of that time, and save spare time for pauses | 55% (40–60) at 1.6 and 59% (42–60) at 2.5, where the old rule had 61 and 107 | A true slope. But once clients are held back, each refusal only brings a request, so nearly half of the thread is wasted |
| The same, with the refusing halved by each 2,000 withheld | 75% and 84% | At 1.3 it held clients back in all three runs, with 5% late |
| Refuse for as long as it serves, less by the share of connections withheld, with 300 ms saved | Plain: 85, 84, 73, 98 and 98% at 1, 1.3, 1.6, 2 and 3, and never under 65. The old rule: 80, 86, 79, 103 and 106, and once 20 | Over HTTPS it had 81% and 58% at 1.3 and 1.6, against the old rule's 92 and 84. A queue of 256 is too long |
| The same, with a quota of 512 less the last turn's queue | 62% and 67% over HTTPS | No better, and it held clients back more often |
| **The fourth, and a quota of 2 ms for 0.4 s after a crowd was shed** | Below | Chosen |

| HTTPS and gzip, 2,400 connections, four runs | 1.3 | 1.6 | 2 |
|---|---|---|---|
| Old: bids, % | 78 (63–85) | 50 (49–66) | 39 (**1**–72) |
| New: bids, % | 80 (65–88) | 57 (45–77) | 85 (60–96) |
| Old: late no-bids, % | 0 | 0 | 0.8 (0–2.9) |
| New: late no-bids, % | 0 (0–**8.1**) | 0 (0–2.2) | 5.5 (3.0–6.2) |
| Old: p99, ms | 5.7 | 4.9 | 714 |
| New: p99, ms | 17 | 16 | 671 |

| Plain HTTP, the new rule alone, three runs | 1 | 1.3 | 1.6 | 2 | 3 |
|---|---|---|---|---|---|
| Bids, % | 97 (70–98) | 116 (80–130) | 94 (94–120) | 94 (66–112) | 115 (112–125) |
| Late no-bids, % | 0 | 0 (0–6.4) | 0 (0–11.5) | 6.6 | 5.2 |

Figures over 100 show that capacity was measured low there, by perhaps a quarter. The chosen rule was not run at three times over HTTPS, where the fourth had 86% (68–90).
The client of 240 connections got 19,731 bids a second before a burst and 22,454 after, with none shed.

The tail through a bulk edit is not this rule's. In one run of `bench --scenario latency` with counters, whose worst p99 was 162 ms, every request was shed for its age, and none was withheld.

### Why some memory stays

A client that waits for its answers on 240 connections must be served in full, and an open load of 1.3 must get a queue of about 100. One turn can't tell them apart. So the short quota lasts 0.4 s, and only a turn of over 256 requests renews it, which shedding can't make of the first client. The price is a longer queue for a few turns in every 0.4 s, and that is the p99.

Withholding hides the offered load. A thread that holds its clients back therefore can't know that a load of 1.3 could be answered again, and goes on until the load is under its capacity. Bids are higher meanwhile, and some no-bids late. That happened in one of four runs at 1.3.

### What stands in the way

- **The floor against timely answers.** More saved time to refuse would make that rarer, but a second can then have under 40% of its time for bids. The model showed 39.7% with 400 ms, so we kept 300.
- **Clients that redial** turn each withheld answer into a handshake. In [the failover](weights.md#the-failover) the third second was worse than before in two of three runs, with more requests that found no connection. We suspect this, and did not trace it. `--redial` was not run.
- **A refusal is no cheaper.** By the bids that remained it costs about 0.6 of an answer in plain HTTP, and 0.35 to 0.5 over HTTPS. It is the kernel's read and write, and an unread body can't be left in its socket.
- **Refusing the least likely bids first** is not built. Before the body, only the exchange and the length are known. The workloads' exchanges send alike, so we had nothing to measure it on, and did not test whether length foretells a bid.

### What its test no longer required

`SheddingTest` plays a thread on virtual time, and was rewritten with the rule. It asks less in three places: every request answered up to 1.6 times capacity, where it asked for 2.3; waits under 20 ms, where it asked for 15; and a pause of 25 ms worked off, where it asked for 40.
That is the price of keeping half of the time for bids. No second reader has checked those limits.
