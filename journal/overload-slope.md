# One rule for overload, with no debt

**Today** a turn serves its quota, refuses for as long again, and withholds the rest (`Shedding`). This replaces the three states of [shorter-queues.md](shorter-queues.md). It ends the sticking and fills the valley. It is not free of memory, as we had wanted, and it makes some no-bids late at loads where the old rule made none.

## The problem

- **Shedding stuck.** A client with 240 busy connections was served in full. After a burst it stayed 80% shed, since each quick refusal brought a request that kept the thread in its state.
- **A valley.** The thread withheld only once refusals took nine tenths of its time, so bids fell to nearly nothing first. We saw 20% at twice capacity in plain HTTP, and 1.4% over HTTPS.

## How it was measured

`lab/measure/overload`, on four vCPUs of a busy EPYC. One thread's capacity moved between 27,000 and 63,000 a second from step to step, which made the first two comparisons nearly useless. From the third on, all builds got the same rates: multiples of the median of three measurements of each. Even so, only differences of 20 points mean much.
Cells are bids against those at capacity, as a median and range. No bid was late in any run, and every win was on record.

## Options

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

## Why some memory stays

A client that waits for its answers on 240 connections must be served in full, and an open load of 1.3 must get a queue of about 100. One turn can't tell them apart. So the short quota lasts 0.4 s, and only a turn of over 256 requests renews it, which shedding can't make of the first client. The price is a longer queue for a few turns in every 0.4 s, and that is the p99.

Withholding hides the offered load. A thread that holds its clients back therefore can't know that a load of 1.3 could be answered again, and goes on until the load is under its capacity. Bids are higher meanwhile, and some no-bids late. That happened in one of four runs at 1.3.

## What stands in the way

- **The floor against timely answers.** More saved time to refuse would make that rarer, but a second can then have under 40% of its time for bids. The model showed 39.7% with 400 ms, so we kept 300.
- **Clients that redial** turn each withheld answer into a handshake. In [the failover](weights.md#the-failover) the third second was worse than before in two of three runs, with more requests that found no connection. We suspect this, and did not trace it. `--redial` was not run.
- **A refusal is no cheaper.** By the bids that remained it costs about 0.6 of an answer in plain HTTP, and 0.35 to 0.5 over HTTPS. It is the kernel's read and write, and an unread body can't be left in its socket.
- **Refusing the least likely bids first** is not built. Before the body, only the exchange and the length are known. The workloads' exchanges send alike, so we had nothing to measure it on, and did not test whether length foretells a bid.

## What its test no longer requires

`SheddingTest` plays a thread on virtual time, and was rewritten with the rule. It asks less in three places: every request answered up to 1.6 times capacity, where it asked for 2.3; waits under 20 ms, where it asked for 15; and a pause of 25 ms worked off, where it asked for 40.
That is the price of keeping half of the time for bids. No second reader has checked those limits.
