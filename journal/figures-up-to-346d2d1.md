# The figures up to commit 346d2d1

These were the published figures at that commit. They are kept because later entries compare against them, and because some were not measured again:
2.4 M requests a second, the tail against the hosts' stolen time, and the gaps under each kind of fault. "The floor" here is the Netty server, which
costs about twice as much as today's C floor. [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

## Speed

Measured on `6d346e2` unless stated, on virtual machines with 32 vCPUs of a shared AMD EPYC, over loopback, with the whole cluster and the generator
on one machine. Every run had a fresh seed, and passed its audit. [Load testing](../docs/load-testing.md) defines the terms.

**The shares of the floor are met. The goal of 1.2 M requests a second in 24 cores is met only on the fastest hosts.** The floor here is 40,000 to 47,000 answers per
CPU-second, where the goal assumed 132,000. At the best rate on one machine, 38,217, that load takes 31 cores; on separate machines it took [21 to 37](#full-size).
**Two targets for tails were each missed in two runs of three:** p99.9 through a bulk edit, and the worst second after a step in load.

### The last release against this one

`bin/tamberlane bench`, alternately, with fresh seeds, at 100,000 requests a second, on a machine that ran nothing else. Median (range) of three.

| | Released, `f5b803d` | Now, `1c918b0` |
|---|---|---|
| All servers, answers per CPU-second | 24,279 (23,418–25,653) | **22,189** (22,012–22,607) |
| As a share of the floor | 61% (56–62) | **54%** (54–55) |
| Bidders alone | 32,255 (30,895–34,061) | 30,440 (30,194–30,664) |
| As a share of the floor | 81% (74–82) | 74% (73–75) |
| The floor | 41,833 (39,130–42,249) | 41,317 (40,285–41,794) |
| Cores: bidders, brokers, ledger | 3.10, 0.21, 0.81 | 3.29, 0.26, 0.96 |
| p50, ms | 1.21 (1.18–1.22) | 1.23 (1.23–1.24) |
| p99, ms | 2.77 (2.72–2.83) | 3.17 (2.86–3.22) |
| p99.9, ms | 5.5 (5.4–5.7) | 6.3 (5.5–7.8) |
| Budget delivered | 97.2% (97.1–97.4) | 98.1% (97.9–98.2) |

**Answers per CPU-second are down 8.6%.** Brokers now poll every replica for permits, and bidders check more of each request against lists.
The figures below, and those at full size, are of earlier commits and do not include that cost. The median is above the floor's 0.4 ms because a busy bidder thread
serves its sockets [once a millisecond](../docs/bidder.md#turns-and-threads).

### Targets

`lab/bench/table DIR --rows ROW` runs a row three times; the script holds each row's `bench` options. The host's speed changes between runs, so all
three are shown. It withheld under 0.1% of the vCPUs' time.

**At the highest load that the machine carries** (row `peak`; four bidders of five threads). Each figure is taken at 90% of the rate that the search found.

| | Target | Seed 91967 | 783785 | 58419 |
|---|---|---|---|---|
| Requests a second | | 459,000 | 388,000 | 407,000 |
| All servers, answers per CPU-second | | 38,217 | 32,892 | 35,421 |
| As a share of the floor | 38% | 82% | 74% | 78% |
| Bidders alone, as a share of the floor | 50% | 93% | 85% | 89% |
| p99 in ms; answers late | 15 ms | 5.8; none | 5.5; none | 5.3; none |
| Longest gap in bids, leader killed | 3 s | 0.03 s | 0.02 s | 0.04 s |
| The same, leader frozen | 3 s | 0.06 s | 0.08 s | 0.03 s |
| Requests' p99 meanwhile, ms: killed, frozen | | **49**, **65** | **42**, 14 | 14, 10 |

**Latency at 70% of capacity** (row `latency`, with `--capacity 92736`, which a search on the whole machine had found): 64,900 requests a second on one bidder for 330 s,
with the 300 s window and an edit of 40,000 campaigns.

| | Target | Seed 544711 | 210512 | 236913 |
|---|---|---|---|---|
| p99, ms | Under 5 | 2.9 | 3.7 | 2.8 |
| p99.9, ms | Under 15 | 9.9 | **54** | **21** |
| The worst second's p99, ms | | 47 | 80 | 72 |
| Answers late | | None | 0.002% | None |

The edit causes the miss: every second with a p99 over 12 ms came within 8 s of its start.

**One bidder with two threads** (row `capacity` on 14 vCPUs, beside `campaigns` on 9 and `all-bids` and then `connections` on the other 9). A short build shared
the last ten vCPUs in the third round. Capacity is the highest step that was carried for 4 s, even if a lower one failed.

| | Target | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| Capacity, requests a second | | 100,136 | 92,736 | 102,241 |
| With a bid on every request | 60% of that | 86% | 80% | 66% |
| With 400,000 campaigns (a bidder takes 1.3–1.8 GB) | 70% | 102% | 80% | 91% |
| With 5,000 connections | 70% | 91% | 81% | 75% |
| A step from 60% to 90%: answers late | Under 0.1% | None | None | None |
| The worst second's p99, ms | Under 15 | **17.7** | **29.4** | 7.5 |
| At 130%: answers late | Under 1% | None | None | None |
| Bids, against those at capacity | 50% | 113% | 85% | 67% |
| At 300%: late bids; failed win notices | None | 0; 0 | 0; 0 | 0; 0 |
| Answers late or never sent; bids a second | | 80%; 3,897 | 80%; 5,328 | 80%; 6,265 |
| The bidder's memory, MB | Bounded | 350 | 342 | 344 |
| p99 1 s after the end, ms | Normal | 4.2 | 2.7 | 4.4 |
| A fresh bidder: ready after | 5 s | 3.6 s | 3.6 s | 3.7 s |
| Its first second's p99 at 25,000 a second (a warm bidder's), ms | Warm: under 15 | 2.1 (1.9) | 2.8 (1.9) | 2.2 (1.9) |
| Its largest memory, MB | Under 512 | 356 | 359 | 354 |

![Latency against load](latency-load.svg)

### Wins and admin

Row `wins`, with seeds 531436, 501783 and 274130. Beside it is the same row, with seeds 38151 to 38153, on a host that kept two to four of the vCPUs waiting, on average.
That one **did not carry this load**: 6–33% of answers were late. Median (range) of three.

| | Target | Quiet host | Starved host |
|---|---|---|---|
| Wins acknowledged a second | 120,000 | 126,125 (126,022–126,227) | **107,503** (84,524–118,897) |
| p99, ms | 450 | 287 (285–338) | 403 (401–408) |
| Wins a second during a replay storm | 120,000 | 125,968 (125,323–125,968) | **81,704** (52,788–111,607) |
| p99, ms | 450 | 319 (307–399) | **469** (340–844) |
| Longest gap in bids, s | Permits unharmed | 0.03 (0.03–0.04) | 0.07 (0.04–0.09) |
| Import 40,000 campaigns, s | 5 | 2.2 (2.0–2.5) | 3.4 (3.1–4.5) |
| Export them, s | 2 | 0.3 | 0.5 (0.5–1.1) |
| Export wins, rows a second | 500,000 | 851,646 (743,370–879,352) | **454,799** (216,783–486,252) |

Even on the quiet host, requests had a p99 of **20–43 ms** under this load, and **16–79 ms** in the storm. Up to 0.9% were late or unanswered.

Two runs of this row on earlier commits, both on starved hosts, failed their audits with [one late bid each](#promises-under-faults). One also wrote off a timely win, which [claims](../docs/architecture.md#money) now prevent.

## Full size

**1.2 M requests a second took 21 cores of CPU, ledger included, on the fastest hosts, 27 on others and 37 on the slowest. The goal is 24.** Every run was on separate machines, with 40,000 campaigns, the 300 s win window, a fresh seed and the production commands, and was audited from its generators' merged summaries. **No run had a late bid, an overspend, or a win that was lost or charged twice.** [Sizing](../docs/sizing.md) turns these figures into advice.

- **Machines.** AMD EPYC virtual machines on shared hosts, in four sites 70–150 ms apart: 8 vCPUs for bidders, 2 or 4 for each pair of brokers, 4 or 8 for each of five ledger nodes. In the quiet run, brokers shared the ledger's machines. One shard. One host can need 1.6 times the CPU of another for the same work.
- **Network.** Tunnels with a 60,000-byte MTU and BBR; `net.ipv4.tcp_wmem` up to 32 MB on ledger nodes. CPU for the tunnels is not counted.
- **Generators sit beside their bidders**, on loopback, because 1% of bare round trips between these machines exceed the 10 ms allowance. Latency runs from when a request was due, so it includes the generator's own delays. A tenth of win notices cross regions.
- **Command**, on each machine: `tamberlane exchange --no-admin --generator N --origin R --start-at T --seed S --rate … --notice-pipeline 64 --bid-url …`, then `audit --summarise`; see [several machines](../docs/load-testing.md#workloads). This sends nearly every loss notice.

Figures cover the full rate, after a ramp. The audit covers the whole run.

**Only the two Dense columns are of today's request path.** The other three, and the sections from [Wide](#wide) on, are single runs of the older commits that they name, and were not repeated.

| | Dense, quiet hosts | Dense, busy hosts, two runs | Dense, doubled (older) | Wide (older) | Worst-case settlement (older) |
|---|---|---|---|---|---|
| Commit, seed | `859fad8`, 418207 | `173e28c`, 601099 and 334392 | `5f2f78c`¹, 908972 | `c615670`¹, 802715 | `5f2f78c`¹, 545328 |
| Requests a second, minutes | 1.2 M, 2 | 1.2 M, 6 | 2.4 M, 12 | 1.2 M, 12 | 1.2 M, 12 |
| Bidders × threads, machines | 12 × 3, 12 | 16 × 3, 16 | 40 × 4, 40 | 600 × 1, 40 | 21 × 4, 21 |
| Bids a second | 476,000 | 469,000 | 908,000 | 363,000 | 1,259,000 |
| Wins, losses saved a second | 27,000, 112,000 | 26,000, 111,000 | 51,000, 154,000 | 20,000, 86,000 | 123,000, 252,000 |
| Latency p50, p99, p99.9 in ms | 1.2, 2.4, 6.0 | 1.3, **13**, **81** and 1.3, **9.9**, **86** | 0.3, 4.1, 13 | 0.9, 5.2, 42 | 0.5, **45**, 86 |
| Answers late or missing | None | 0.07% and 0.16% | 0.002% | 0.03% | 0.15% |
| Win acknowledged p50, p99 in ms | 190, 408 | 195, 377 | 348, **775** | 253, **460** | 224, **460** |
| Cores: bidders, brokers, ledger | 18.5, 0.4, 2.1 | 24.3, 0.5, 2.3 and 24.0, 0.5, 2.3 | 93.4, 1.4, 5.3 | 132.7, 3.4, 3.5 | 57.3, 1.1, 5.8 |
| Brokers and ledger, against bidders | 13% | 12% | 7% | 5% | 12% |
| Answers per CPU-second, all servers | 57,200 | **44,300** and **44,800** | 24,000 | 8,600 | 18,700 |
| Memory: a bidder, a broker, a ledger node | 330–370 MB, 0.3–0.5 GB, 0.8–1.0 GB | 320–380 MB, 0.3–0.5 GB, 1.2–1.9 GB | 460 MB, 0.7 GB, 2.7 GB | 410 MB, 1.4–2.4 GB, 1.5–2.8 GB | 470 MB, 0.6 GB, 1.9–2.3 GB |
| Audited: bids, wins | 63 M, 3.5 M | 188 M, 10.3 M and 187 M, 10.3 M | 663 M, 36.5 M | 274 M, 15.1 M | 919 M, 88.2 M |

¹ Built just before that commit was rebased.

Misses:

- **The goal was met in one run of two minutes, and missed in all the others.** The [hosts](#the-hosts-and-the-code) decide that, not the code. Just over half of the bidders' CPU is the kernel's.
- **No run had the threads 70% busy.** On the quiet hosts they were 40–60% busy, and the three busiest machines had a p99 of 3.2–3.9 ms. At 63%, on slower hosts, p99 was **5.2 ms** and p99.9 11 ms.
- **On busy hosts, Dense misses p99 of 5 ms and p99.9 of 15 ms**, with its bidders' threads only 48% busy. The median machine had a p99 of 4.7 and 4.5 ms. The tail follows [CPU lost to other tenants](#the-tail).
- **In the older runs, wins took longer than three round trips** (450 ms at the longest) at p99.
- **One shard is too few for 2.4 M/s.** Its leader shed 23% of loss notices, and 0.14% of requests got a no-bid for want of a permit. One follower was also paused for 10 s in that run. Two shards (`faa957c`, 90 s, audited) shed nothing, lost no permit and acknowledged wins in 442 ms at p99. That run had only 21 machines, which reached 2.29 M/s with 8% of requests late or unsent, so it speaks for the ledger alone.
- **Worst-case settlement misses p99 of 15 ms.** The median machine had 12.6 ms. The tail came from the machines with 68,000 requests a second and those that lost most CPU to other tenants. By the bidders' own clocks, 0.05% of answers took over 15 ms.
- **Wide delivery was not compared with a central counter**, which needs every record on one machine. Only the hot campaign was compared with the simulator.

### The hosts and the code

Each row is one run at 1.2 M requests a second, with 16 bidders, or 12 in the first. The generator's work is the same in all, so its cores show the speed of the hosts.
`c29c844` and `173e28c` have the same servers. The last two rows ran one after the other, on the same machines and with the same seed.

| Commit, seed | Threads a bidder | Seconds | Cores: bidders, brokers, ledger | All servers | Generators | p50, p99, p99.9 in ms | vCPUs that a machine lost, mean |
|---|---|---|---|---|---|---|---|
| `859fad8`, 418207 | 3 | 120 | 18.5, 0.4, 2.1 | 21.0 | 20.5 | 1.2, 2.4, 6.0 | 0.00 |
| `173e28c`, 601099 | 3 | 360 | 24.3, 0.5, 2.3 | 27.1 | 28.2 | 1.3, 13, 81 | 0.34 |
| `173e28c`, 334392 | 3 | 360 | 24.0, 0.5, 2.3 | 26.8 | 28.0 | 1.3, 9.9, 86 | 0.29 |
| `c29c844`², 277103 | 3 | 73 | 32.1, 0.8, 3.6 | 36.5 | 35.4 | 1.5, 5.2, 11 | 0.15 |
| `6ab5048`, 829472 | 4 | 50 | 31.5, 0.7, 3.0 | 35.2 | 27.5 | 1.2, 4.4, 18 | 0.17 |
| `173e28c`, 829472 | 4 | 50 | 25.9, 0.6, 2.6 | 29.1 | 28.2 | 1.3, 8.6, 29 | 0.37 |

² Half of the bidders ran on ZGC, which cost them 3–5% more CPU.

On the same machines `173e28c` needs 17% less CPU than `6ab5048`, and its bidders 340 MB in place of 520. Its latency is no better:
on the machines that were quiet both times, p99 rose by up to 0.4 ms.

### The tail

Dense's two runs on busy hosts, with each second of each bidder's machine sorted by the CPU that its host withheld (`steal` in `/proc/stat`):

| vCPUs lost, of 8 | Share of seconds | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| Under 0.1 | 60% | 1.2 | 2.2 | 5.8 |
| 0.1–0.5 | 22% | 1.3 | 3.9 | 9.9 |
| 0.5–1 | 7% | 1.5 | 5.5 | 11 |
| 1 or more | 11% | 2.2 | 84 | 101 |

A bidder's collector paused it 0.8 times a second, for a median of 3.5 ms and at most 26 ms.

### A silent leader

At the end of three of the runs above, still at the full rate, the ledger's leader was stopped with SIGSTOP for 8–10 s. Each time the other replica in its region took over.

| Seed | New leader after | No bids for | Under half the usual bids for | Wins' p99, worst second |
|---|---|---|---|---|
| 601099 | 0.8 s | 0.2 s | 0.45 s | 2.1 s |
| 334392 | 0.7 s | Under 0.1 s | 0.2 s | 1.6 s |
| 277103 | 0.8 s | 0.45 s | 0.7 s | 2.4 s |

The target is 3 s. Requests in the gap got timely no-bids, and no win notice failed.

### Wide

On `c615670`, against 21 bidders on `1374dae`. From 21 bidders to 600, 29 times as many, at the same requests and nearly the same bids (two minutes in which the hot campaign had money):

| | 21 bidders | 600 bidders | Times |
|---|---|---|---|
| Between bidders and brokers, notices included | 11.5 MB/s | 13.0 MB/s | 1.1 |
| Between brokers and the ledger | 9.3 MB/s | 9.3 MB/s | 1.0 |
| Brokers' cores | 1.0 | 3.5 | 3.4 |
| The ledger's cores | 3.9 | 3.8 | 1.0 |

The hot campaign matches 30% of requests. Three times it was given $40 more than it had, and all 600 bidders competed for that.

| By the exchanges' records | Measured | Simulator |
|---|---|---|
| Of the $40, won or awaiting an outcome within 14 s | 99.6% each time | 100% |
| Time from the edit until most of it is | 2.5 s to 92–96%, as final losses keep freeing money | 1.0 s to 100%, with no loss notices |
| Of a $100,000 budget, at its fullest | Over $99,999.99, and never above the budget | |

### Worst-case settlement

On `5f2f78c`. Each window held 378 M bids. Notices settled 30% of them, so about 265 M awaited an outcome at a time, short of the 360 M that no loss notices would leave.

| On a ledger node | Measured | After a whole day at this load, by calculation |
|---|---|---|
| Live heap | 0.6 GB at 6 minutes, 0.67 GB at 12 | 1.2–1.6 GB. It levels off at the one-hour horizon, which the run did not reach |
| Snapshot | 240–260 MB every 11 s, written in 1.2–1.7 s | 0.8–1.2 GB, in about 7 s; never more than a quarter of the time |
| Raft log and snapshots on disk | 0.9 GB | About 4 GB |
| Win log | 107 bytes a win, 13 MB/s | 1.1 TB |

### Losing a region

![Requests, bids, latency and held money while us-east is cut off, returns, and loses a ledger machine](region-loss.svg)

On `1374dae`, whose elections were slower, with 21 bidders of 4 threads and seed 131500. After 12 minutes at 1.2 M requests a second, us-east was cut off for 120 s, with the ledger's leader in it. Two seconds later its 384,000 requests a second moved, on new connections, to 15 bidders that were 45% busy (the target says 60%); another 12,000 kept coming to it. From 20 s on, 1% of packets between sites were lost. At 240 s the leader, by then in us-east again, lost power.

| Must show | Target | Measured |
|---|---|---|
| Answers late or missing in any 10 s | Under 1% | 0.14% at the partition. The worst was 0.88%, all in the second when us-east's idle bidders got their traffic back |
| Late bids | None | 0 of 508 M |
| Cuts and pauses | 2 s | Worst 1.1 s of 5; with no leader, 0.8 s of 4 from the first attempt |
| Stranded money back | 340 s | All $144,562 within 326 s |
| Books | Exact | 27,923,980 wins, each charged once; 14,137 more saved after only a 503; nothing written off |

Bidding paused everywhere for about 3 s at the partition and 2 s at the power loss. It dipped by about half for a second or two when the region's replicas caught up, and again when leadership returned to it. Those requests got timely no-bids. Under packet loss, wins took 0.6–0.9 s at p99.

## Delivery

Against a central counter with no latency that sees the same matches and holds each bid in the same way. The real books,
brokers and wallets ran on virtual time, with 600 uneven bidders, 8 brokers, 70–150 ms between regions, 5% wins and no loss
notices. Simulated campaigns don't compete with each other.

```sh
bin/tamberlane simulate-delivery CASE --seed N [--campaigns N] [--seconds N]
```

| Case | Target | Measured |
|---|---|---|
| `MIXED`, 40,000 campaigns, 120 s ¹ | 99% in all, 97% in each class | **99.7%**; hot 99.6, broad 99.9, narrow 99.5, single-region 99.9 |
| `MIXED`, 10,000 campaigns, 600 s | The same | 99.8%; no class under 99.6. The regions bid on 30.9–32.3% of the paced campaigns' matches |
| `NARROW`: $50, once in ten minutes a bidder ² | 97% of matches | 99.94–99.95% |
| `HOT`: 360,000 matches a second ² | No more messages; under 0.1% empty | 12,693 messages a second, as when idle; 0.00% |
| `LAST_DOLLARS`: $40 ² | Bid within 3 s, never over, no burst | 0.8 s, or 1.6 s if one region wants it; exactly $40; the same message rate |
| `DEMAND_SHIFT` ² | 95% within 2 s | No dip after a tenfold jump, and at most 0.5 s after a move |
| `START` ² | Within 1 s | New 0.74 s, resumed 0.65 s, raised 0.54 s |
| `MIDNIGHT`, 40,000 campaigns ¹, and 400 | 95% in each class within 2 s | At least 100%, and 99%, in each class in the third second |
| `LOST_BROKER`, 500 campaigns ² | Bidding again within 2 s | No dip |
| The same, and a region cut off ² | | At most 10% of a budget stranded by the broker, and 20% by the region |

The `MIXED` figures are money bid, with no campaign counted above the reference. Plain spend was 102.6% and 100.3%. Ranges
are over three seeds; `MIXED` and the large `MIDNIGHT` are one seed each. ¹ On 0.1.0, as are the runs on real processes below. ² Seed 63, on `20e7acb`. The rest are of `4e965b5`, from before bidders kept standing money.

On real processes, with competition: 12,000 requests a second for 100 s on separate machines, with 40,000 campaigns and the
5-minute window, delivered 99.7% (hot 100.0, broad 98.6, narrow 100.0, single-region 100.0).

Under overload: `bench --seed 31 --rate 20000 --win-window 300s --duration 330s` on `4552ebf`, one run. It ran on a 2.6 GHz Xeon so overloaded by other work
that 23% of answers were late or missing; the audit passed.

| Spend against a central counter | Broad and small | Hot | Narrow | Single-region | All |
|---|---|---|---|---|---|
| Delivered | **94.1%** | 100.1% | 98.3% | **96.9%** | **97.7%** |

### On the `field` workload

The [`field` workload](../docs/load-testing.md#workloads) has sessions, pages, crowds and competing campaigns. Figures are spend, as a percentage of the counter's, with no campaign counted
above it, from `simulate-delivery CASE --bidders 12|600 --seed N`. The first figure is of `92de573` on seed 101, which kept one bid ready for an idle campaign and assumed 5% wins.
A range after it is of `1c918b0` on seeds 101, 202 and 303, and a single figure is of `71dd0d0` on one seed. None was used for tuning. Bold misses its target.

| Case | Target | 12 bidders | 600 bidders |
|---|---|---|---|
| `FIELD`, all | 99 | 83.4 → **98.8–98.95** | 78.6 → **95.5–96.1** |
| Ad-break | 97 | 50.1 → 97.0–99.7 | 52.5 → **96.4**–99.5 |
| Broad and small | 97 | 98.7 → 98.9–99.1 | 96.0 → **96.2–96.9** |
| Hot | 97 | 100 → **95.9**–99.2 | 100 → 98.2–100 |
| Narrow | 97 | 64.6 → 98.9–99.2 | 57.9 → 97.5–98.4 |
| Nearly spent | 97 | 96.8 → 99.1–99.3 | None has ten bids a bidder |
| Short-flight | 97 | 98.1 → 98.4–99.0 | 95.3 → **94.4–96.7** |
| Single-region | 97 | 78.5 → 98.9–99.3 | 62.7 → 97.1–98.6 |
| Uncontested | 97 | 75.2 → 97.8–99.3 | 67.6 → **93.3**–98.0 |
| Campaigns with under ten bids a bidder, which the classes above leave out | | 96.7 → 95.4–97.4 | 83.2 → 92.4–93.8 |
| `FIELD`, lean ¹ | 99 | 75.6 → **97.8** | 71.3 → **90.8** |
| `FIELD`, bursty ² | 99 | 85.6 → **98.7** | 82.3 → **95.8** |
| `SCARCE` | | 89.5 → 92.8 | 78.6 → 88.9 |
| `LOST_REGION` | 97 | 80.0 → 97.1–97.7 | 74.7 → **95.1–95.2** |
| `IDLE`, slots bid on: a page of five | 99 | 20 → 100 | 20 → 100 |
| Ten requests in a row | 99 | 13 → 100 | 18 → 100 |
| A crowd's first quarter second | 99 | 1–2 → 100 | 2 → 100 |

¹ `--seed 202 --campaigns 1000 --rate 2000`, with `field.budget_scale=0.2` and `win_share=0.02`. ² `--seed 303` at the same size, with `win_share=0.3`, `max_notice_delay_seconds=30`,
and in `field`, `crowd_share=0.2`, `split_share=0.7`, `think_seconds=2` and `notice_batch_seconds=30`.

| The cost in `FIELD` on seed 101, on average | 12 bidders | 600 bidders |
|---|---|---|
| Money held, where the counter holds $3,100 | $3,700 → $37,200 | $10,500 → $103,300 |
| Lease entries a second, to and from bidders | 3,040 → 2,000 | 12,330 → 14,800 |
| The same for the ledger | 2,810 → 2,040 | 3,860 → 3,560 |
| Heap of all simulated nodes | 249 → 247 MB | 812 → 829 MB |

A counter that frees lost bids 22 s late, as the ledger does, scores 99.5%, and 99.0% when lean. Paced campaigns fall furthest short: the `even` ad-break ones get 92–99%,
and 88–97% in `LOST_REGION`. There the broad and small campaigns get **93.5–95.6%**, and the `even` ones among them 86–95%.

Real processes agree with the simulator. `bench --workload field --seed N --bidders 3 --bidder-threads 1 --rate 4000 --win-window 300s --duration 575s` passed its audit in each run.
The run on `92de573` was on a machine so overloaded that 6% of requests were late or unanswered. Those on `1c918b0` had 8 vCPUs for all 21 nodes, and 0.4–0.5% were.

| 12 bidders, real | All | Ad-break | Broad | Hot | Narrow | Nearly spent | Short-flight | Single-region | Uncontested |
|---|---|---|---|---|---|---|---|---|---|
| `92de573`, seed 101 | 83.9 | 56.1 | 98.5 | 100 | 64.4 | 96.3 | 98.4 | 78.2 | 74.7 |
| `1c918b0`, seed 101 | **98.9** | 97.7 | 98.8 | 97.3 | 99.2 | 99.0 | 99.1 | 99.1 | 99.1 |
| `1c918b0`, seed 102 | **98.8** | 99.4 | 99.0 | **96.4** | 98.8 | 97.9 | 98.5 | 99.1 | 98.0 |

### Pacing

`bin/tamberlane simulate-delivery CASE --bidders 12|600 --seed 51`, on virtual time, with notices after 2.5 s on average. `OUTAGE` also ran on seed 52, and on 53
with 12 bidders. None of these was used for tuning. Distances are shares of the budget, from the plan that the campaign would have if its true results were
known. Each flight starts cold, and its leader is killed a third of the way through. Whole days were not run with 600 bidders.

| Case | Target | 12 bidders | 600 bidders |
|---|---|---|---|
| `SHORT_FLIGHTS`: $10 over 3, 10 and 60 minutes, winning 1–100% at 2–100% of the bid | Within 5% of the plan | Within 3.8%, but **5.7%** behind in one ten-minute flight of ten | Within 4.9%, but **6.3%** behind in two of them |
| The same, where the plan reaches 99% | 98% delivered | 99.2–100% | **97.6–97.9%** in 3 minutes, otherwise 99.1–99.5% |
| The same, where it reaches about 98% | 98% delivered | **97.6%** and 98.2% | **96.6%** and **97.2%** |
| `DAY_FLIGHTS`: $50 over a day, with the same results | Within 5%; 98% where the hold allows | Within 1.3%; 99.3–100% | |
| `LOW_WIN_RATES`: a day at 1%, 2%, 5% and 10% won | 93% and 98.5% for the first two | 93.4%, 98.9%, 99.4% and 99.5%. `asap` gets 93.6% and 99.6% | |
| `EVEN_DAY`: four campaigns at 5% won, with 30 minutes without traffic | 99% delivered, within 3% of a plan that leads the traffic by at most 12% | 99.0–99.5%; within 2.7%; leads by **13.3%** | |
| `OUTAGE`: the charges in any five minutes of the hour after 30 minutes without traffic | At most 125% of the plan | $50: 111–120%. $1,000: 109–110% | $50: 99–118%. $1,000: 109% |
| `FLIGHT_PACING`: 40 minutes across midnight | 54% on the first day, and all by the end | 55.3% and 100% | 55.0% and 99.95% |

On real processes (`cluster up --regions 2`, and `exchange --rate 300` with `win_share` 1), a $20 `flight` of 150 s that won all of its 2,129 bids was within 2.1% of its
plan at each of ten readings, and spent $19.99.

A paced campaign's plan took 1–3 µs to work out on a busy machine. The leader does that at most once a second for a new plan, and twice a minute after 25 minutes.

### The generator against wrk

On that Xeon, less busy, one bidder with two threads was saturated over 256 connections. `wrk -t4 -c256 -d4s`, replaying 40,000 of the workload's
bodies, got 90,000 answers a second before the generator's run and 57,000 after it. `exchange --rate 110000` got 63,000 (47,000–72,000 by the second).
That lies between the two, so the check rules out only a gross error. wrk sends no notices, and repeats its requests.

## Promises under faults

| Check | Size | Worst cut, from its arrival | Worst return of money | Broken promises |
|---|---|---|---|---|
| `lab/system-tests/fault-runs`, 300 s window, all 17 once, on `7624a48` | 2.6 M bids, 519,000 wins | 1.4 s | 326 s of the 340 allowed | None |
| `lab/promise-check/run`, 10 s window, each scenario on one and two shards, on `8f2aa39` | 144,000–224,000 bids a run | 1.4 s | 35 s of the 50 allowed, the ledger's outages aside, but **116 s** in one run | **`spools` on two shards failed;** see below |
| A ledger starved of CPU, with wins waiting up to 75 s; four runs on `c3a9e55` | 105,000 wins | | Later by about the wait | None. The commit before the watermarks wrote off four |
| Real power loss and slow disks, on ten machines, before 0.1.0 | 1.55 M bids, 85,115 wins | | | None about money. **215 late bids**, probably from a stall of the network to the generator |
| `bin/tamberlane simulate`, 127,000 fresh seeds, on `8f2aa39` | 3.4 M faults, 104 M bids, up to 600 bidders | 1.6 s | Within the promise | **One timely win written off, and one gap;** see [Simulator](../docs/testing.md#the-simulator) |

- **The `spools` scenario failed in three of six runs** on 8-vCPU machines, such as seed 7605 on two shards. One paused campaign held $0.04 to $0.36 for 104–116 s. The likely cause is the
  [claims](../docs/architecture.md#money) of a bidder with a backlog, which the check does not allow for. In two of those runs a cut-off node also took up to **0.56 s** to answer 503, where 0.5 s is promised.
- In the fault runs, a bulk cut took hold at most 0.23 s after its acknowledgement, and 1 s after its first attempt. The longest gap in the bidding was 5 ms.
- Over 5,000 freezes of a bidder, plain writes sent 37 late bids in 929,228, and the kernel's check none in 861,374. The check costs about 1.3 µs a bid. The probe is [journal/late-bids-probe.c](late-bids-probe.c).
- **Three responses were late on overloaded machines:** one by 21 ms in a run of `bin/check`, and two, by 1.7 and 2.4 ms, among 4.8 M and 3.8 M bids in runs of [wins](#wins-and-admin). All were on earlier commits, whose sends were guarded as today's are. Such hosts were seen to pause single processors for up to 134 ms, which no check can prevent.

## Bidding through faults

`bin/tamberlane bench --scenario NAME --rate 8000` on `1c918b0`, with fresh seeds. Each row had a whole cluster and its generator on one virtual machine with 8 vCPUs of an AMD EPYC,
40,000 campaigns, and 70–150 ms simulated between regions. [Load testing](../docs/load-testing.md#scenarios) describes the faults. Each cell has the worst of three runs, and then the three.
No run had a late bid, an overspend or a lost win. **The rows were not run at the peak rate, or on separate machines.**

| Scenario | Measure | Target, s | Measured, s |
|---|---|---|---|
| `leader-no-brokers` | Longest gap | 0.25 | 0 (0, 0, 0) |
| `leader-region-off` | The same, when cut off and when healed | 0.25 | 0 (0, 0, 0) |
| `leader-deaf` | Longest gap | 0.25 | 0 (0, 0, 0) |
| `regions-apart` | Longest gap | 0.25 | 0 (0, 0, 0) |
| `leader-slow-disk` | Longest gap | 0.25 | 0 (0, 0, 0) |
| `brokers-restart` ¹ | Bidding again, once all listen | 2 | **3.71** (3.71, 2.32, 1.84) |
| The same on 32 cores | | 2 | 1.52 (1.52, 1.52, 1.39) |
| `ledgers-restart` ¹ | Bidding again, once all listen | 5 | **10.24** (9.18, 10.02, 10.24) |
| The same on 32 cores | | 5 | 3.22 (2.38, 2.40, 3.22) |
| `cut` | Last bid, from the cut's arrival | 0.5 | 0.30 (0.30, 0.24, 0.23) |
| `cut-leader-lost` | Last bid | 2 | 0.26 (0.26, 0.25, 0.21) |
| `cut-restarting` | The node's answer | 0.5 | 0.17 (0.11, 0.17, 0.09) |
| | Last bid | 2 | 0.37 (0.31, 0.37, 0.29) |
| `cut-empty-disk` | The node's answer | 0.5 | 0.17 (0.17, 0.17, 0.10) |
| | Last bid | 2 | 0.52 (0.52, 0.41, 0.29) |
| `cut-isolated` | The node's 503 | 0.5 | 0.47 (0.47, 0.36, 0.36) |
| | Last bid, through another node | 2 | 0.66 (0.66, 0.57, 0.51) |
| `cut-contended` | Last bid | 2 | 0.33 (0.33, 0.19, 0.20) |
| `midnight` ² | Longest gap | 0.25 | 0 (0, 0, 0) |
| | Bid rate in the worst second | 95% | 97.0% (97.8, 97.5, 97.0) |
| The same with 400,000 campaigns ³ | Longest gap | 0.25 | **1.27** (0.01, 0.01, 1.27) |
| | Bid rate in the worst second | 95% | **6.8%** (95.5, 96.3, 6.8) |
| Both | Bids booked to the old day for | 0.25 | 0 in all six |

¹ The restarting JVMs share the machine's processors, and both rows failed their audits for gaps on 8. Counted from the launch, bidding was back after 7.6 s and 21.3 s there, and **3.8 s** and **6.3 s** on 32 cores.
² The campaigns have no history, which is kept on disk and is not read at midnight.
³ With `--java-options ledger=-Xmx4g`. The gap came 63 s before midnight, after the ledger nodes had paused together for 0.35–0.64 s of garbage collection, and an election had followed.

## Other timings

Single runs of 0.1.0 on 32 shared cores of a 2.6 GHz Xeon, with 40,000 campaigns, unless a row says otherwise.

| What | Measured |
|---|---|
| Console search, funnel, spend and budget reports, by `curl` | 0.10–0.30 s |
| `campaigns export`, with the JVM's start; today's code, with the cluster on the same three cores | 1.8 s from one ledger node, **2.1 s** from five |
| Rolling restart of all 13 nodes at 400 requests a second, with 2,000 campaigns | 94% of bids kept, no win lost, no money stranded |
| `demo --duration 10s` from the release archive | 57 s |
| `demo` from a fresh clone, after the build | 60 s, or 229 s on two cores |
| `bin/check`; today's code, on 32 cores of an AMD EPYC | 9–13 minutes |
