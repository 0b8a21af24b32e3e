# The figures published at 8187283

[Benchmarks](../docs/benchmarks.md) has the current figures. These are the ones that it replaced, unchanged.

This page has the current figures, with their methods. Misses are in bold. All machines are shared AMD EPYC virtual machines, and one host can need twice the CPU of another for
the same work, so compare figures only within a table. Every run had 40,000 campaigns and a fresh seed unless it says otherwise. [Load testing](../docs/load-testing.md) defines the terms,
and the journal keeps [earlier figures](figures-up-to-346d2d1.md), including some that were not measured again.

"Now" is commit `4267081`. A figure marked † was taken a few commits earlier, when the bidder had a smaller young generation that cost it up to a tenth more CPU.

## Speed

**The goal is missed.** It is 60% of the floor for all servers, which is about 13 cores for 1.2 M requests a second, and 75% over HTTPS with gzip. The floor is a C server that does nothing else.
On one machine, thirteen nodes cost about a core whatever the load, so these tables also give the bidders alone.

### Versions

`bin/tamberlane bench --rate 50000 --bidder-threads 1`, with each version in turn on each of three 8-vCPU machines. The figures are answers per CPU-second, for all servers.

| Machine | The first version, `d30e03b` | `f5b803d` | `346d2d1` | Now |
|---|---|---|---|---|
| 1 | 5,150 | 15,897 | 13,495 | 13,702 |
| 2 | 2,971 | 15,476 | 13,870 | 16,422 |
| 3 | 4,087 | 16,508 | 15,585 | 17,891 |
| p99, ms | About 1,000, as it was overloaded | 4.0–4.3 | 4.0–7.8 | 3.9–9.2 |

That is 2–18% above `346d2d1`, and from 14% below `f5b803d` to 8% above it. The hosts' speed drifted by as much between runs.

On a quiet 32-vCPU machine, the default `bench` (100,000 requests a second) ran alternately on `f5b803d` and on `6dac1ad` †:

| | `f5b803d` | `6dac1ad` |
|---|---|---|
| Answers per CPU-second | 21,740, 22,418, 22,096 | 24,501, 24,897, 22,534, which is **31–34%** of the floor |
| p50 and p99, ms | 1.3 and 3.0–3.2 | 1.7 and **4.1–4.7** |
| Budget delivered | 97.0%, 96.9%, 97.0% | 97.3%, 97.4%, 97.2% |

### Against the floor

`bench --one-bidder --bidder-threads 2 --duration 15s`, and then the same with `--servers` for `346d2d1`, on three 8-vCPU machines. The floor is measured in each run.

| Share of the floor | Target | `346d2d1` | Now |
|---|---|---|---|
| Plain, `--rate 70000`: all servers | 60% | 24%, 23%, 32% | **26%, 22%, 27%** |
| The bidders alone | | 39%, 38%, 50% | 41%, 36%, 42% |
| `--https --gzip --rate 30000`: all servers | 75% | 26%, 26%, 27% | **36%, 38%, 35%** |
| The bidders alone | | 39%, 40%, 41% | 61%, 65%, 60% |
| Answers late over HTTPS | | 7.2%, 11.4%, 1.5% | None |

**Plain HTTP is no faster than it was.** Its target is set at 60,000 requests a second a thread, which no build could carry on these hosts. At 35,000 a thread the bidder was already near its limit, with a p99 of **32–86 ms**.

### The other targets †

Each row ran three times on 8 vCPUs of a 32-vCPU machine, beside three other rows, and passed its audit. The options are in `lab/bench/table`.

| What | Target | Measured |
|---|---|---|
| HTTPS and gzip at 20,000 a second on each of two threads: bidders alone, share of the floor | | 59%, 60%, 65%. `346d2d1` could not carry it, and 60% of its answers were late |
| The same for all servers | 75% | **42%, 42%, 46%** |
| The same with 8 KB requests, at 15,000 a second on one thread: bidders alone; all servers | 75% | **56%, 58%, 60%; 31%, 32%, 34%**, with up to 0.6% late |
| A bidder at 2,000 a second, in its first minute, in millicores | About 50 | **128, 133, 135**. `346d2d1` took 170, 170 and 179 |
| Its p50 and p99, ms | | 2.8 and 6.2–6.6. `346d2d1` had 0.8 and 2.7–3.3, since it slept less |
| At 70% of capacity, through two edits of every campaign: p50, ms | 1 | **2.0, 1.8, 1.8** |
| The same: p99, p99.9 and the worst second's p99, ms ¹ | 2, 5, 5 | **125–164, 159–266, 164–276**, with 7–12% late |
| A step from 60% to 90%, on 3,000 new connections: shed | None | **1.2%, 0.06%, 0.05%**, and none late |
| The same: the worst second's p99, ms | 15 | **35, 44, 51** |
| The highest multiple of capacity with under 1% late ² | 1.8 | 2.0, 2.2, 2.2 |
| A fresh bidder's first second: p99, ms | 15 | **32, 16, 22** |

¹ All thirteen nodes apply the edits at once on those 8 vCPUs. On other such machines `346d2d1` was worse, with 13–19% late against 1–12% now. A bidder with four cores of its own had a
worst second of **30–53 ms** ([journal](cost-of-edits.md)).
² Capacity here was 28,000–34,000 a second for one thread. At 1.8 times that, the bidder made **33–89%** as many bids as at capacity.

Reading a request takes 2.6 µs, or 3.8 on `field` and 4.2 at 8 KB. With ids as keys it takes 1.2 times the usual time, and with shuffled fields **1.8 times**, against a target of 1.5
([journal](request-reader.md)).

### The ledger

`bin/tamberlane bench-ledger --warm-up 25s --duration 15s` plays the notices of 1.2 M requests a second. The two builds ran alternately on one 8-vCPU machine.

| | Target | `346d2d1` | Now |
|---|---|---|---|
| Cores, all five nodes | Half | 4.9, 4.8 | 2.6, 2.0, 2.8, which is **about half** |
| Win log, bytes a win | Half | 135, 134 | 41, 41, 41 |
| Raft between regions, MB/s | Half | 22.9, 21.9 | 8.5, 8.5, 8.5 |

Brokers take about a fifth less than they did, **not half**.

| Wins committed a second, with `--wins 800000 --losses 0 --shards N` | 1 shard | 2 | 4 |
|---|---|---|---|
| 32 vCPUs, one run, on `3d0d8a9` | 354,000 | 513,000 | 790,000, which is nearly all that was offered |
| All five nodes on 8 vCPUs, three runs, with 600,000 offered | 171,000–245,000 | 237,000–260,000 | 208,000–323,000 |

On [separate machines](#too-many-wins) one shard commits 400,000 a second, so the default stays one.

## Worst cases

Three runs a row † of the `bench` scenario that is named, on 8 vCPUs, unless the row says otherwise.

| Load | Target | Measured |
|---|---|---|
| `region-heals` after 45 s: gap once it is back, s | None | 0, 0, 0. It bids again 0.6–0.9 s after the heal |
| The same after 350 s, with the 300 s window | None | 0, 0.01, 0.02 |
| `repeat-flood`, 200 connections of repeated wins: bids kept; p99 in ms | 95%; 15 | 99.9–100%; 14, 13, 12 |
| `reprice`, 500 campaigns with 5,000 blocked URLs: longest gap for them, and for another edited campaign, s | None | 0.03–0.05, and 0.09–0.17 |
| `patches`, 500 a second: the ledger's cores | 0.5 | **1.3–1.4**, of which 0.4–0.6 is used without them |
| `win-overload` with five ledger nodes on one vCPU and their books interpreted ³ | 90% of capacity | **62%, 8% and 12%** of the best five seconds. No win was dropped unsaved |

³ At 27,000 wins a second, which is 4, 18 and 9 times what those ledgers managed at best. In the first run a pause took 0.8 s, and all was well 29 s after the load. **The other two collapsed and failed their audits.**
Permits ran out, a pause took 1.3 s and 11.6 s to be acknowledged, and over 1 GB of spools had not drained after a minute. The audits then found spooled wins not yet on record, and timely wins written off. Whether the spools would have corrected those was not seen.

These rows are of one real bidder with one thread, in one or two runs on a busy host ([journal](bounded-matching.md)). `CostlyRequestBenchmark` repeats them in one process.

| Request | Target | `346d2d1` | Measured |
|---|---|---|---|
| The costliest within the limits | 5 ms | Up to 1.8 s | Mostly 0.5–5.8 ms, and **7–17 ms** for the first of a kind |
| 400 popular segments, at 200 a second: p99 | 2 ms | 64–72 ms | **2.6–3.5 ms**, where plain requests have 1.7–2.9 |
| 50 URLs in `badv` or `bapp` | 1.5 times a plain one | Saturated | 1.1–1.4 times, and about **1.9** for URLs not seen before |
| A percent-encoded page; 300 store URLs | 1.5 times; a bid | 1.7 times; no bid | 1.0 times; a bid |
| 3,000 matching campaigns that each fail one rule | 1.5 times | Saturated | 1.2–**1.6** times |

## Full size

These runs used [`lab/fleet`](../docs/load-testing.md), on machines in four sites 70–150 ms apart, with five ledger nodes of 4 vCPUs, eight brokers, one shard and the 300 s window. Each is a single run, over plain HTTP.
The network is made of tunnels that use the machines' own processors, which makes an answer cost about twice as much as on loopback, and holds some packets for tens of milliseconds. The tunnels' own CPU is not counted.

### Losing a region

At 1.2 M requests a second, us-east was cut off for 62 s with the leader in it. Its requests moved on new connections to 38 bidders of one thread, each on its own 4-vCPU machine. Generators
had machines of their own, and no pair of machines carried over 10,000 requests a second. A budget was cut through each region.

**Money and bidding came through. The targets for late and shed answers were missed, and the audit found late bids.**

| | Target | First run †, on `d694b52` | Second run †, on `139f324` |
|---|---|---|---|
| The surviving bidders' threads, busy before the loss | 60% | About 50% | About 57% |
| vCPUs that the hosts withheld, over all machines | | 3–8 | 11 |
| Late or missing before the loss, in the worst 10 s at the full rate | | 0.12% | 0.04% |
| Late or missing after it, in the worst 10 s | Under 1% | **3.4%** | **3.1%** |
| Shed, in the worst 10 s | Under 1% | **4.9%** | **19%** |
| p99 while the traffic was moved, at the generators and inside the bidders' machines, ms | | 43, 40 | 86, 48 |
| Bids that reached a generator late | None | **84,036 of 85 M** | **567,147 of 78 M** |
| The slowest bid inside a bidder's machine, of one connection in 16 | Under the 70 ms deadline | Not measured | 58.5 ms |
| Longest gap in the other regions' bids | Under 0.25 s | 0.17 s | Under 0.25 s, but **0.31 s** in the healed region |
| Slowest cut | 2 s | 0.48 s | 0.51 s |
| Stranded money back | 340 s | 323 s | 323 s |
| Books | Exact | 4,661,437 wins, each charged once; nothing written off | 4,239,107 wins, each charged once; nothing written off |
| Cores before the loss: bidders, brokers, ledger | | 31.0, 1.1, 2.7 | 36.7, 1.1, 3.5 |

The sampled bids left their machines in time, so the late ones were probably held in the tunnels. The shedding is the bidders' own: on these machines 31,000 requests a second is at or past a thread's capacity.

The same failover also ran on one 32-vCPU machine †, without tunnels and with a 10 s window, at the rate that puts the busiest survivor at 60% of its measured capacity.
The command is `bench --scenario failover --bidder-threads 3 --connections 768 --rate 360000 --duration 30s`. All three runs passed their audits, with no late bid and no gap.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Requests a second | | 255,000 | 221,000 | 255,000 |
| Late or missing, in the worst 10 s | Under 1% | 0.60% | 0.001% | 0.45% |
| Shed | Under 1% | **3.6%** | 0.08% | **1.3%** |
| Slowest cut, s | 2 | 0.83 | 0.85 | 0.95 |

### Many bidders

Each bidder had one thread and the default workload, from a generator on its own machine. The figures are of the last 40 s of about two minutes, when the compiler was still taking 6% of the bidders' CPU.
The runs with 48 and 196 had three sites and six brokers.

| Bidders | 48 † | 196 † | 594 † | 600, started at once |
|---|---|---|---|---|
| Requests a second | 96,000 | 392,000 | 1,188,000 | 1,200,000 |
| Cores: bidders, brokers, ledger | 6.5, 0.5, 0.8 | 28.5, 1.1, 1.3 | **74.9, 2.5, 2.4** | **103, 5.6, 4.0**, and 90 in all in the last 10 s |
| MB: a bidder, a broker, a ledger node | 340, 600, 720 | 350, 920, 740 | 340, 1,450, 970 | 360, 1,550, 1,170 |
| MB/s between bidders and brokers, and brokers and the ledger | 1.6, 0.8 | 5.8, 1.8 | 17.1, 4.2 | 37.3, 7.4 |
| p50 and p99, ms | 2.7, 4.8 | 2.9, 6.1 | 2.7, 4.8 | 2.8, 5.2 |
| Audit | Passed | Passed | **None**, since one machine's six bidders did not start | Passed, with no late bid in 40 M |

**The target for 600 bidders is 35 cores, and they take 80 to 90.** In the run with 594, request threads took 53 cores and links 12.
The 600 that started at once took **about two minutes** to settle, which lasted into the measurement.
**1,000 bidders did not settle.** Two minutes after they were all started on eight brokers, many still lacked a permit, with no load. The brokers' threads are the likely limit ([journal](failover-at-full-size.md)).

### Too many wins

216 bidders † bid on every request, and 95% of bids won. The run passed its audit, with 48.8 M wins each charged once, no late bid and no notice refused or spooled.

| Wins offered a second | Committed a second | Requests bid on | A win's answer, p99 | Requests' p99 | Cores: brokers, ledger |
|---|---|---|---|---|---|
| 350,000, for 50 s | All | 100% | 0.5 s | 6 ms | 2.1, 5.6 |
| 700,000, for 60 s | 396,000–423,000 | 52–58% | 2.4–3.4 s | 7 ms | 2.4, 6.5 |

A cut in the overload took hold in 0.43 s, and bidders bid in full within 10 s of its end. That load is 1.7 times the ledger's capacity. **Three times was reached only in the simulator,** whose `OVERLOAD` scenario requires 90%.

## Delivery

Spend is given as a percentage of a central counter's, with no campaign counted above it. The counter has no latency, sees the same matches and holds each bid in the same way.
The real books, brokers and wallets ran on virtual time, on three seeds that were not used for tuning.

```sh
bin/tamberlane simulate-delivery FIELD --bidders 12 --campaigns 1000 --rate 3000 --seed 7118
```

| The [`field` workload](../docs/load-testing.md#workloads) | Target | Measured | `346d2d1`, on other seeds |
|---|---|---|---|
| 12 bidders | 99 | 99.28, 99.13, 99.26 | 99.0–99.2 |
| 48 bidders | 99 | 99.18, 99.04, 99.14 | 98.8–99.0 |
| 600 bidders | No worse | 96.66, 97.22, 96.27 | 95.7–96.6 |
| `LOST_REGION`, 12 bidders, one seed | 97 | 97.0 | 97.1–97.7, at another size |

On five earlier seeds, a day's budget of 10,000 bids or more led its plan by at most **1.85%** with 12 or 48 bidders, and 3.4% with 600. Smaller budgets led by up to **7.9%**, and short flights led a straight line by up to **20%**.

## Promises under faults

| Check | Size | Worst cut, from its arrival | Broken promises |
|---|---|---|---|
| `bin/tamberlane simulate`, on `d694b52`, whose money code is today's | 102,000 fresh seeds, with up to 600 bidders | 1.72 s | None |
| The fault runs in `bin/check`, with a 10 s window, on `4267081` | Every family once | 1.3 s | None |
| `lab/promise-check/run 42 2`, on `4267081` | Four scenarios | 1.3 s | None |
| The same with a fresh seed, 121320827, on `139f324` | 838,093 bids, and 437,233 wins | 1.33 s | **One:** $0.38 that was bid just before `win_window` was raised waited for the longer window. See [Known failures](../README.md#known-issues) |

- The fault runs with the 300 s window, and `bench`'s drills of gaps and midnight, were last run in full on `346d2d1` or shortly before.
- Over 1,500 freezes of a bidder on HTTPS, none of 566,552 bids was late. With a deadline of 2 ms on a starved host, 3 of 2.8 M were, each in a stall inside the send ([journal](late-bids.md)).
- One bid was late in a run with 400,000 campaigns, in which the whole machine stalled for 40 s, apparently for want of memory.

## The pacing thread

The leader's pacing thread takes **33 ms a second** with 40,000 campaigns on a busy machine, against 19 on `f5b803d` and 37 on `346d2d1`.
