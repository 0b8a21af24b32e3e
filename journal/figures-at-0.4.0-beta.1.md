# The figures published with 0.4.0-beta.1

[Benchmarks](../docs/benchmarks.md) has the current figures. This is the page that it replaced, unchanged. Most of its tables were measured on earlier commits, which they name.

This page has the current figures, with their methods. Misses are in bold. All machines are shared AMD EPYC virtual machines, and one host can need twice the CPU of another for
the same work, so compare figures only within a row. [Load testing](../docs/load-testing.md) defines the terms, and the journal keeps the [earlier figures](figures-at-8187283.md).

[The first section](#this-release) is of this release. In the others, "Now" is commit `d0b02d8f`, just before 0.2.0-beta.1, and `8187283` is the release before that. A figure from another commit names it. A list of figures has one for each run.

[This release](#this-release) · [Speed](#speed) · [Worst cases](#worst-cases) · [Crashes and load balancers](#crashes-and-load-balancers) · [Full size](#full-size) · [Delivery](#delivery) · [Promises under faults](#promises-under-faults) · [Heavy admin calls](#heavy-admin-calls) · [History](#history)

## This release

"Old" is 0.3.0-beta.3 (`76440c80`), and "new" is 0.4.0-beta.1.

### Answers per CPU-second

`bench --rate 25000 --bidder-threads 1`, with the options in each row, on 8 vCPUs of a machine that ran only the four rows. The builds took turns, on three fresh seeds. Every run passed its audit, and no answer was late.

| Options | Old | New | The medians' ratio | Target | p99, ms: old, new |
|---|---|---|---|---|---|
| None | 12,024, 12,200, 12,337 | 13,037, 12,323, 13,237 | **1.07** | 1.35 | 12.4, 11.9 |
| `--https --gzip` | 9,806, 9,998, 10,146 | 10,495, 10,217, 10,525 | **1.05** | 1.35 | 11.5, 11.5 |
| `--scenario priced` | 12,195, 11,808, 12,935 | 14,164, 14,214, 12,362 | 1.16 | | 11.8, 11.7 |
| `--scenario full` | 7,524, 8,178, 8,554 | 10,681, 10,367, 9,239 | 1.27 | | 11.4, 12.0 |

Counting only the bidders, `priced` now gives 98% of the plain figure and `full` 81%, where they gave 88% and 62%. This rate is too low to overload either build.

The default `bench` on 16 vCPUs, at 50,000 requests a second, ran side by side on three seeds. It gave 14,279, 19,018 and 15,120 for the old build, and 15,253, 19,309 and 16,545 for the new, which is **1.09 times,** with a p99 of about 10 ms in both.
Its ledger and brokers take **0.95 cores,** where they took 1.01 and the target is 0.5.

### One core's rate

`lab/measure/saturate` finds the most requests a second that a bidder on one processor serves with a p99 of 15 ms. "All features" gives every campaign modifiers, a model and a cap, and logs every auction.
The builds ran side by side on three fresh seeds, each on 4 vCPUs. One build's rate varied up to 1.8 times between rounds, so the plain rows show no gain.

| | Old | New | The medians' ratio | Share of the new plain rate |
|---|---|---|---|---|
| All features | 5,552 ¹, 9,307, 8,703 | 16,526, 23,389, 20,515 | **2.4,** where the target is 5 | **67%,** where the target is 70% |
| All features, HTTPS with gzip | 4,742 ¹, 6,994, 7,486 | 14,684 ¹, 18,220, 16,124 | **2.3** | 84% |
| Plain | 19,850, 33,226, 29,672 | 20,307, 32,396, 30,501 | 1.03 | |
| Plain, HTTPS with gzip | 11,456, 20,889, 15,524 | 16,940, 19,126, 22,651 | 1.23 | |

¹ The search was stopped before its last steps, so this may be too low.

Five times the old rate would be more than the plain rate, so that target needs a cheaper plain request first.

### Other targets

Unless a row says otherwise, these ran on three or four vCPUs of a busy machine. "Before" is a build without that change. Each row's journal entry has its method.

| | Target | Before | New |
|---|---|---|---|
| [Writing and syncing wins](first-write.md), µs a request | 2 | 4.9, 4.8, 5.8 | **3.8, 4.0, 4.6** |
| [A request in protobuf](leaner-wire.md), against the same in JSON | 0.8 | 1.06 | **0.97** |
| [The worst second's p99](tail-through-edits.md) through an edit of 40,000 campaigns, ms, on 8 vCPUs | 5 | 80, 22 | **160, 116** |
| [Bids in an overload](overload-slope.md) over HTTPS with gzip, at 1.3, 1.6 and 2 times capacity: the median and worst of four runs, % | 75, 50, 40 | 78 (63), 50 (49), 39 (1) | 80 (**65**), 57 (**45**), 85 (60) |
| [Half as many requests again](weights.md), at 60% busy, on 8 vCPUs: lost in the second second, % | 5 | 30, 38, 45 | **30, 16, 7** |
| The same, in the third second | | 9, 24, 21 | **19, 49, 68** |
| The same, from the fifth on | 0.5 | 3.0, 0.2, 9.3 | **2.9, 1.8, 5.5** |
| A bidder whose host takes half its processor first sheds under 5% in second | 10 | | **12,** 6, 8, and not steadily |
| [Spools drain](surges-and-names.md) after wins have outrun the ledger, s, on 16 vCPUs | 30 | 23, 34, 39, 53, 50, over 79 | 13, 11, 9, 12, 8, 19 |
| [An empty ledger node](refilling-a-ledger-node.md) copies wins from 150 ms away, MB a second, with the ledger idle | 100 | 17.1, 17.3 | 164, 176, 184 |
| The same, until ready with 5 GB of wins, s | 60 | About 300, calculated | 7.1, 5.6, 5.6 |
| [A bidder's start](starting-with-many-campaigns.md) with 400,000 campaigns, s | 15 | 42, 46, 34 | **20, 28, 29** |
| A broker's, beside the leader | 15 | 17, 16, 20 | 10, 11, 10 |
| A broker's, 150 ms away | 15 | 87 | **20, 22, 22** |
| A bidder's with 40,000 | 5 | 10.3, 10.8, 10.6 | **10.4, 10.6, 10.3** |
| [Processor time for ads](clicks-and-conversions.md) with a click address, and with every macro, in one run | 2% more | | **2.6% and 5.9% more** |

The bidders' starts were timed before a bidder had to make a least number of bids in its warm-up, which lengthens a start on a starved machine.

## Speed

**The goal is missed.** It is twice the answers per CPU-second of `8187283`, which is two thirds of the floor for all servers, and 75% over HTTPS with gzip. The floor is a C server that does nothing else.

### The main job

`bin/tamberlane bench`, with its default seed, at 100,000 requests a second. The builds took turns on a 32-vCPU machine that ran nothing else, and every run passed its audit.

| | Target | `8187283` | Now |
|---|---|---|---|
| Answers per CPU-second | 2 times | 24,837, 25,006, 23,158 | 28,497, 27,955, 29,118, which is **1.15 times** |
| The floor's | | 67,691, 78,059, 69,635 | 74,359, 70,308, 72,671 |
| All servers, share of the floor | 67% | 37%, 32%, 33% | **38%, 40%, 40%** |
| Bidders alone | 60% | 50%, 44%, 45% | **50%, 52%, 52%** |
| Cores: bidders | | 2.93, 2.94, 3.20 | 2.68, 2.76, 2.63 |
| Cores: ledger and brokers | A third | 1.10, 1.06, 1.12 | **0.83, 0.81, 0.81**, of which compilers take about 0.35 |
| p50, ms | | 1.70, 1.70, 1.76 | 3.02, 3.10, 2.98 |
| p99, ms | | 3.82, 3.78, 3.89 | 7.58, 7.68, 7.58 |
| p99.9, ms | | 6.40, 6.50, 6.66 | 9.41, 10.50, 9.47 |
| Late or unanswered | | 0.000% in each | 0.000% in each |
| A bidder's memory, MB | 200 | 382, 385, 382 | **345, 350, 344** |
| A broker's | | 358, 367, 359 | 325, 313, 335 |
| A ledger node's | | 1,179, 1,368, 866 | 827, 1,149, 956 |
| Delivered, with no campaign counted above the counter | No worse | 85.6%, 85.7%, 85.6% | 85.5%, 85.6%, 85.5% |

**Latency is nearly twice what it was.** A lightly loaded bidder naps for up to 10 ms between turns, where it was 4 ms, so part of the gain is bought with latency. CPU at equal turns was not measured, nor was the first version, `d30e03b`.

With `--rate 50000 --bidder-threads 1` on an 8-vCPU machine, one run each gave 13,639 on `8187283` and 23,546 on `d46739e8`. That is 1.73 times, and 24% and 44% of the floor.

### HTTPS with gzip

`bench --one-bidder --bidder-threads 2 --duration 15s --rate 40000 --https --gzip`. The builds ran at the same time, each on 8 vCPUs of a 32-vCPU machine whose other 16 ran the confined duels below. Every run passed its audit.

| | Target | `8187283` | Now |
|---|---|---|---|
| Answers per CPU-second | | 12,303, 13,484, 14,808 | 14,847, 15,294, 16,491 |
| All servers, share of the floor | 75% | 39%, 41%, 43% | **46%, 44%, 48%** |
| Bidders alone | 85% | 56%, 59%, 61% | **63%, 62%, 68%** |
| p50, ms | | 5.7, 2.3, 2.0 | 2.3, 2.1, 2.1 |
| p99, ms | | 85, 13, 7.6 | 48, 14, 22 |
| Late or unanswered | | 1.79%, 0%, 0% | 0.08%, 0%, 0.06% |

### The request thread

These are three runs of [`lab/measure/duel --seconds 30`](../docs/load-testing.md) with `8187283` and `d4e7d079`. Each load had an 8-vCPU machine of its own, and both builds bid on the same share of requests.

| Load | Target | `8187283`, times the floor | `d4e7d079`, times the floor | `d4e7d079`, times `8187283` |
|---|---|---|---|---|
| Plain | 1.3 times the floor | 2.32, 2.22, 2.34 | **2.14, 2.04, 2.16** | 0.92, 0.92, 0.91 |
| `--https --gzip` | 1.0 times the floor | 1.60, 1.57, 1.54 | **1.38, 1.37, 1.36** | 0.86, 0.87, 0.88 |
| `--workload field` | 0.65 times `8187283` | 2.67, 2.76, 2.64 | 2.03, 2.00, 1.98 | **0.76, 0.73, 0.77** |
| `--request-bytes 8000` | The same | 2.64, 2.70, 2.57 | 2.29, 2.38, 2.38 | **0.87, 0.88, 0.93** |

With `--samples` and 40 public requests, one run of `af264a1d` on an overloaded machine took **0.83** times `8187283`.

In the default `bench`, the bidder's other threads take about 0.9 µs a request, or **1.3–1.4** with the compilers. The target is 3,000 cycles, or about 1 µs. A usual request makes no garbage, which `GarbageTest` checks. A store's page makes about 1 KB unless it is among the 8,192 that the thread remembers for that field.

**Without the optimising compiler, the request thread is slower than that of `8187283`.** `cluster up` turns that compiler off on 4 processors or fewer, and requests are then read without vector instructions.
These are three runs of `duel --seconds 30`, each confined to 3 vCPUs of a 32-vCPU machine. The targets are not meant for this case.

| Load | `8187283`, times the floor | Now, times the floor | Now, times `8187283` |
|---|---|---|---|
| Plain | 3.77, 3.46, 3.86 | 4.87, 4.38, 4.96 | **1.30, 1.27, 1.29** |
| `--https --gzip` | 2.36, 2.28, 2.29 | 2.63, 2.59, 2.58 | **1.11, 1.14, 1.13** |
| `--workload field` | 4.69, 4.85, 4.72 | 4.95, 5.13, 4.86 | **1.07, 1.07, 1.04** |
| `--request-bytes 8000` | 4.80, 4.78, 4.72 | 7.56, 6.83, 7.22 | **1.56, 1.53, 1.54** |
| `--samples` | 4.33, 4.02, 4.27 | 4.51, 4.24, 4.45 | **1.03, 1.06, 1.06** |

Both builds bid on the same share of requests, except on the samples, where it rose from 45% to 47–48%.

### The stages of a request

These are cycles a request, from one run of `lab/measure/profile` on the default workload, on an overloaded 32-vCPU machine. Differences of a tenth or more between the builds can be luck.
The target is twice each [bound](request-bounds.md).

| Stage | Bound | `8187283` | `1bef8b0c` | Times its bound |
|---|---|---|---|---|
| Kernel receive | 1,900 | 8,309 | 7,159 | **3.8** |
| Kernel send | 15,600 | 34,597 | 27,934 | 1.8 |
| Deadline guard | 40 | 3,339 | 932 | **23.3** |
| Polling, naps | 3,200 | 7,090 | 5,530 | 1.7 |
| HTTP framing | 200 | 1,469 | 1,351 | **6.8** |
| Loop, routing, metrics | 400 | 10,906 | 7,655 | **19.1** |
| JSON syntax | 1,800 | 6,907 | 4,725 | **2.6** |
| JSON fields | 1,900 | 7,327 | 8,134 | **4.3** |
| Matching | 2,700 | 9,556 | 7,347 | **2.7** |
| Reserving | 300 | 3,246 | 2,532 | **8.4** |
| Signing | 300 | 1,610 | 1,163 | **3.9** |
| Writing the answer | 200 | 969 | 646 | **3.2** |
| Notices, in Java | 100 | 2,183 | 1,262 | **12.6** |
| Other threads | 500 | 10,886 | 6,867 | **13.7** |
| All | 29,140 | 108,393 | 83,235 | **2.9** |

Of a million generated, real and damaged requests, `1bef8b0c` decided 8,735 differently from `8187283`. Those that were examined all came from the [rules on categories](request-bounds.md#the-same-decisions).

### The ledger

`bin/tamberlane bench-ledger --warm-up 25s --duration 15s` plays the notices of 1.2 M requests a second. Each build had 8 vCPUs of the same 32-vCPU machine. The second row adds `--wins 1200000 --losses 0`, with a warm-up of 20 s, on 16 vCPUs.

| | Target | `8187283` | Now |
|---|---|---|---|
| Cores, all five nodes | A third | 1.61, 1.53, 1.44 | **1.26**, in one run |
| Wins committed a second on one shard | 1 M | Not measured; 400,000 on separate machines | **570,728 and 535,146**, on 6.5 and 6.4 cores |

Each row was started three times. The missing runs were stopped by a limit of 192 s on the whole round, before they had a figure, as was the second run of `8187283` before its check of spend. In the other runs every acknowledged win was charged once.

### Frequency caps and audiences

| | Figure | Method |
|---|---|---|
| A user with four entries in Valkey 9.1 | 111 bytes, so 111 GB for a billion | The resident size of one server with 100 million keys of 11 bytes and values of 64, written by a script |
| Answers for a CPU-second with every request looked up, the store included, against a bidder alone | 57% to 67% with Valkey, and 60% to 63% with the node's own store | `lab/measure/users.py cost --rate 15000`, three warm pairs |
| A list of a million ids, until it is in force in one region | 8.9 to 14.2 s with Valkey, and 3.0 to 3.6 s with the node's own store. It is saved after 1.1 to 1.4 s. | `lab/measure/users.py upload` |
| Wins above a cap of 1 | 0.8% of 1,893 | `StoreFaultsTest`: 1,000 users, 1,000 requests a second, 20% won, notices after a median of 1.5 s |

The timed runs shared four processors with their generator and with other work. So they are rough, and [say nothing of p99](users.md#figures).

## Worst cases

Each figure is of one run of the `bench` scenario, with every node and the generator on one 8-vCPU machine, unless the row says otherwise. The figures of `8187283` are earlier ones, from other machines.

| Load | Target | `8187283` | Measured | Commit |
|---|---|---|---|---|
| `latency`, at 70% of capacity through two edits of every campaign: the worst second's p99, ms | 5 | 164–276 | **89, 97, 103, 112**, on four machines | `b6f6a921` |
| `step`, from 60% to 90% on 3,000 new connections: shed | None | Up to 1.2% | None | `3bc53d2a` |
| The same: the worst second's p99, ms | 15 | 35–51 | **21**, or **18** with two threads | `3bc53d2a` |
| `overload-limit`: bids at 1.8 times capacity, against those at capacity | 90% | 33–89% | **82%**. It was 72% at 1.6 times and 40% at 2, and none was late up to 2.2 | `3bc53d2a` |
| `fresh-bidder`: the first second's p99, ms | 15 | 16–32, and up to 100 over HTTPS | **16.6**, and 8.5 over HTTPS with gzip | `864479f5` |
| `patches`, 500 a second: the ledger's cores | 0.5 | 1.3–1.4 | **0.95**, of which 0.34 is used without them ¹ | `9b25baac` |
| `bench-fleet --regions 1 --bidders 150 --warm-up 10s --duration 5s`, three runs on 4 vCPUs: no permit in the 15 s after a broker dies | 0.5% | 7%, on 8 vCPUs | **5.2, 5.5 and 7.2%**, on a busy machine. [Other runs](changing-brokers.md) vary from 0.05% | `5991e49f` |
| The same: until all are ready; leases a bidder | 10 s; 1.1 | | **21.1–26.7 s; 1.3–2.6** | `5991e49f` |

¹ A run on `d46739e8` took **2.14 cores, and 712 of its 12,500 patches failed**. The cause was not found.

These are single runs on an overloaded 32-vCPU machine, on commits between `8187283` and now.

| What | Target | Measured |
|---|---|---|
| The first request of a kind (`lab/measure/first-requests`) | 5 ms | Under 5 ms for ordinary kinds, **10.6 ms** for one of 15 public samples, and up to **51 ms** at the limits, where `8187283` took 97 |
| Reading shuffled fields | 1.5 times the usual | 1.27 times |
| A whole bidder at 2,000 requests a second, on `bb21f5a5` | 2.0 times the floor | 119 millicores, against 150 on `8187283`. The floor was not measured |
| Wake-ups a second of 13 idle nodes | 1,000 | **2,260**, against 5,000 on `8187283` |

Not measured: latency at 70% of capacity without edits (targets: p99 2 ms, p99.9 5 ms), the step over HTTPS, and the p99 with 400 segments (2 ms).
Ten times the wins that the ledger can commit was shown only in the simulator. Seeds 0 to 11 of its `STARVED` scenario commit 95% or more of what the ledger could, and the two worst seeds on record 92%.

Over a broker's uplink of 250 KB a second, 98 to 100% became committed wins, and no permit was lost, in three runs of `lab/bug-scripts/run stress_slow_uplink` on four processors. In three of `stress_lost_leader_stops_bids`, at 9,000 wins a second, no request was declined when the leader's region was cut off. The [journal](lanes.md) has the earlier figures.

## Overload

These are medians and ranges of three alternating runs of [`lab/measure/overload`](../docs/load-testing.md), or six at 1.3 times. They had four vCPUs of a 32-vCPU AMD EPYC with a load of up to 150, where one thread's capacity moved between 38,000 and 83,000 requests a second. No bid was late, and every win was on record.

| Times capacity | Target for bids | Bids, %: `3ed93135` | Now | Late or held back, %: `3ed93135` | Now | p99, ms: `3ed93135` | Now |
|---|---|---|---|---|---|---|---|
| 1 ¹ | | 57 (40–100) | 82 (52–94) | 0 | 0 | 35 | 30 |
| 1.3 | 75%, with a p99 of 15 ms | 8 (0–37) | 76 (51–82) | 5 | 0 | 450 | **23** (7–628) |
| 1.6 ¹ | 50%, with a p99 of 15 ms | 25 (24–33) | 86 (73–113) | 20 | 29 | 869 | **555** |
| 2 | 45%, with 15% late or held back | 16 (14–18) | 97 (93–101) | 59 | **52** | 1,065 | 1,388 |
| 3 ¹ | 70% | 25 (24–30) | 102 (78–103) | 59 | 66 | 1,143 | 1,203 |

¹ On `af502329`, whose threads held their clients back after 200 ms at any length of turn. So were those of the first three rows below.

From 1.6 times on, the thread [holds its clients back](../docs/bidder.md#overload): about 1% of requests get a late no-bid, and most of the excess is never sent. In the runs below, too, no bid was late and every win was on record, though the crowd's wins were not looked up.

| Load | Target | Measured |
|---|---|---|
| A client that redials, over HTTPS with gzip, at 1.3 and 2.2 times capacity | | 34 and 83% of the bids, and under 5% late |
| The same in plain HTTP, asked for 1.6 and 3 times, in four runs. Dialling slowed the client to 0.8 to 1.4 times | | **13 to 25%** of the bids, and **38 to 67%** late |
| 1,100 new TLS connections raise the load from 60% to 90%, on one processor: shed in the first second, in seven runs | 1% | **23%** (5–45) |
| The first 2 s of a new bidder, at 30% and at 90% of its warm capacity | | None late, and 17 to 78% shed. At 90%, **21 to 43%** late. Two starts each |

## Crashes and load balancers

These count unanswered wins whose senders never retry, on 4 vCPUs of a busy machine. Each figure under "Now" is one crash.

| `lab/bug-scripts/wire_crash_under_load.py` | `3ed93135` | Now |
|---|---|---|
| With `--kill` and `RATE=4000`: wins lost that came before the kill | 21 to 406, up to 101 ms old | 0, 1, 0, under 0.1 ms old |
| The same with `--mixed`, where wins share the connections of bid requests | Not measured | 0, 0, 0 |
| Wins sent after the kill was due, until the kernel has closed the sockets, by senders that pipeline | Not measured | **76, 14, 20**, which is 4 to 19 ms |
| A loss of power, at 2,000 a second with the ledger out of reach: wins lost | All, about 3,400 | 0, 0, 1 |

The loss of power is simulated. On a real disk, the gap is up to two of its syncs.

Writing and syncing each win at once [costs](first-write.md#what-it-costs) **6 to 10%** of the answers per CPU-second at 15,000 requests a second. Where notices share the connections of bid requests, the request thread takes **about 15%** more CPU at 12,000 a second, since it does not nap.

| `journal/proxies/compare.py`, with two bidders | HAProxy, as `3ed93135` shipped it | nftables |
|---|---|---|
| Wins lost of 200 that are pipelined behind a bid request, by senders that then close or reset | 166 to 180 | 0 |
| Of 1,600 in 4 s, while a bidder is killed | 0, 0, 0 | **2, 4, 3** |
| Of 1,600 in 4 s, while a bidder's machine vanishes | 0, 0, 0 | **0, 11, 10** |
| The balancer's process, µs of CPU for each of 8,000 bid requests a second | 93 to 98 | None. What the kernel spends on forwarding was not measured apart |

## Full size

These runs used [`lab/fleet`](../docs/load-testing.md), on machines in four sites 70–150 ms apart. Each is a single run. The network is made of tunnels that use the machines' own processors,
and it makes some answers late by itself.

### Losing a region

The plan is `lab/fleet/failover.json`: 1.2 M plain requests a second for 415 s, with 41 cuts. The leader's region is cut off for 60 s, and its requests move to the others on new connections.
Each bidder has three threads on an 8-vCPU machine that also runs its generator, so no request crosses the network. **Both runs failed their audits, the second only on the fall.**

| | Target | `54112dac` | Just before `8a5ab5a3`, with its fix |
|---|---|---|---|
| Bidders; the fullest region's peak, against its measured capacity | | 22; 97% | 23; 87% |
| Late bids | None | 0 of 218 M | 0 of 219 M |
| Wins, each charged once | All | 11,961,490 | 12,016,579 |
| Longest gap | 0.25 s | **0.68 s**, in the region that came back | 0.23 s |
| Largest fall in a region's bids, over 5 s | 10% | **12.3%** | **12.6%** |
| Cuts refused | None | None | None |
| Slowest cut: to its last bid, from its arrival; to its answer, from the first attempt | 2 s | 1.4 s; 1.94 s | 1.4 s; 1.74 s |
| Declined as `wins_behind` | 1% in any second | None | None |
| Shed in the 30 s before the loss; in the worst 10 s after | Under 0.1% | **3.0%; 6.8%** | **1.5%; 4.4%** |
| Stranded money back | 340 s | 327 s | 327 s |
| Cores before the loss: bidders, brokers, ledger | | 36.6, 0.50, 2.45 | 36.5, 0.49, 2.51 |
| vCPUs that the hosts withheld meanwhile | | 8.4 | 13.5 |

Both falls were requests shed for overload. In the second nearly all were one bidder's, whose host then withheld 3 of its 8 vCPUs. The [journal](failover-repeated.md) has the traces.

### Losing a region, with requests over the network

These runs had 4-vCPU machines, and generators apart from their bidders. The leader's region was cut off for 64 s, and its requests moved to the other regions' bidders, which had four threads each. **Neither run reached 1.2 M requests a second, and both failed their audits.** The books were exact in both.

| | Target | Plain, now | HTTPS with gzip, on `e2d1b7bf` |
|---|---|---|---|
| Requests a second; bidders; win window | 1.2 M | **1,013,000**; 36; 300 s | **661,500**; 37; 10 s |
| Shed after the loss, in the worst 10 s | Under 0.1% | 0.042% | **0.47%** |
| p99 inside the bidders' machines | 15 ms | At most 12 ms | Not measured |
| Answers over 15 ms, by the bidders' own histograms | Under 1% | **1.5–1.9%** | **1.8–2.1%** before the loss, and **3.3–4.4%** after |
| Late at the generators, in 10 s | Within half a point of the floor | At worst 3.7%. The floor had 3.2–5.7% | **3.2–3.9%** before, and **5.8–11.3%** after. The floor was not run |
| The same in the first, cold 10 s | | **15%**. The floor had 10% | **34%** |
| Bids that reached a generator late | None | **109,071 of 51.7 M** | **259,127 of 33.1 M** |
| Longest gap | 0.25 s | 0.008 s | **0.47 s** |
| Slowest cut | 2 s | **2.3 s** from its sending, for one of four; not traced | 0.55 s |
| Stranded money back | 340 s with the 300 s window | 321 s | In time |
| Wins, each charged once | All | 2,802,639 | 1,784,973 |
| Cores | | 27.0 bidders, 0.46 brokers and about 1.5 ledger, before the loss | 30 bidders |

In the plain run the slowest bid seen inside a bidder's machine took 57.6 ms, so the late ones were probably held in the tunnels. In the other, the hosts withheld 9–15 vCPUs.

### Many bidders

`lab/fleet/main-job.json` gives 600 bidders of one thread 2,000 plain requests a second each. Twenty share each 8-vCPU machine with their generator, and there are five ledger nodes and eight brokers.
This is one run of 0.4.0-beta.1, in which the hosts withheld 11% of the bidders' machines. The [journal](where-the-time-goes.md) says where the time went.

| | Target | Measured |
|---|---|---|
| Started at once, until half and all are ready | 10 s, with 1.1 leases a bidder | **85 and 149 s, with 3.4** |
| Cores, all servers | 35 | **92.0**, of which the ledger and brokers take 3.8 |
| p50 and p99 at the median generator, ms | A p99 under 12 | 7.4 and **26.8** |
| Answers late or not sent, from when they were due | None | **21%**, nearly all on seven machines that were short of processor time |
| MB: a bidder, a broker | 200, 400 | **368, 574** |

The audit passed, with no late bid in 99 M, and 5,453,885 wins each charged once. With eight bidders a machine, `b6f6a921` needed 65 cores, and had a p99 of 11 ms.

On `54112dac`, 72 bidders were started at once on one broker, which is about its share of 600. Each had 2 vCPUs, and opened one lease. In two runs the median machine's four were ready after 9.1 and 9.0 s, and **the last after 15.9 and 17.6 s**, on a host that withheld processors.
A start takes a bidder 10 to 26 CPU-seconds. With a machine of its own it was ready after 5 to 11 s. All 600 have not been started since.

1,000 bidders of `d4e7d079`, started at once with 13 or 14 on each machine and no load, were all ready after **93 s, with 5.3 leases** a bidder, and then opened no more. Those of `8187283` had not settled after two minutes.

## Delivery

Spend is given as a percentage of a central counter's, with no campaign counted above it. The counter has no latency, sees the same matches and holds each bid in the same way.
The real books, brokers and wallets ran on virtual time, with one seed. The target is to be no worse than `8187283`.

```sh
bin/tamberlane simulate-delivery FIELD --bidders 12 --campaigns 1000 --rate 3000 --seconds 300
```

| With 12, 48 and 600 bidders | `8187283` | `cbdf32c2` |
|---|---|---|
| The [`field` workload](../docs/load-testing.md#workloads) | 98.55, 98.47, 96.16 | 98.59, 98.52, **96.08** |
| `SCARCE`, for 200 s | 91.4, 91.7, 90.3 | 92.1, **91.3**, 90.6 |
| `IDLE`: pages, sessions and crowds bid on | 100% | 100% |

Some things were slower in single runs ([journal](flat-leases.md)). The last $40 in one region took **2.4 s** with 48 bidders, against 2.05. Demand that moves region took **0.75 s** against 0.5, and a new campaign's first bid **0.7 s** against 0.54–0.62.

### Advertisers and orders

Forty campaigns share one order's daily budget at 600 bidders, on virtual time, with one seed, at `f8ea57d8`. The target is 97% of a central counter's bids.

```sh
bin/tamberlane simulate-delivery ORDER LAST_OF_AN_ORDER
```

| On one shard, and on four | In the first 20 s | After 120 s |
|---|---|---|
| Uneven demand, which the counter spends in 40 s | 96.8%, 91.5% | 98.7%, 98.7% |
| One busy member | 98.7%, 97.5% | 100%, 100% |
| One busy member of a $30 order | 86.1%, 85.0% | 100%, 99.99% |
| An ample budget, or rare matches | Over 99.9% | Over 99.9% |

When all forty race for $40, they bid 99% of it in 10.9 s on one shard and 11.9 s on four, and never more than all of it.
In one run of `OrderFlowsTest` on four cores, with four regions and two shards, the last of 10,000 campaigns bid 0.98 s after their order's cut was sent.

About 10,000 groups cost the five ledger nodes 0.08 cores, which is **4%** of all servers at 12,500 requests a second, against a target of 2%. That is one run each of `bench` on four cores of a busy machine,
with the workloads `{"campaigns": 25000}` and `{"campaigns": 25000, "group_budget_share": 1}`. The bidders varied by more than that.

### Pacing

`bin/tamberlane simulate-delivery CASE --bidders 12 --seconds 900 --seed 101` gives these, each the worst of its campaigns. The [journal](win-estimator.md) has every case, and what got worse.

| Case | Target | `3ed93135` | `48e39e1c` |
|---|---|---|---|
| `KNOWN_EXCHANGES`: an hour's lead, and its longest pause | 5%, 30 s | 50%, 242 s | 3.0%, 21 s |
| `RANDOM_EXCHANGES`, seeds 101 to 104: the same | 5%, 30 s | 28–47%, 310 s | 2.9–**5.5%**, 21 s |
| Its spend, against the counter's | | 100–105% | 94–97% |
| `NEW_EXCHANGES`: an hour's lead with all bids won | 5% | 67% | 1.4%, but **49%** if a tenth is prompt and the rest take minutes |
| `USUAL_DELAYS`, for 660 s: the longest pause | 30 s | 310 s | 10 s |
| `FIRST_MINUTES`: the highest speed, against the plan's | 3 | 17 | 2.5 |
| `COLD_START`, for 300 s: ahead of the plan, and the longest pause | 1.5%, 60 s | 1.2%, 65 s | 0.7%, 24 s |
| The same with 600 bidders, for 90 s | 5%, 60 s | 4.1%, 50 s | 3.8%, 26 s |

The following were published with `8187283`.
`bin/tamberlane simulate-delivery CASE --bidders 12 --seconds 300 --seed 7118`. Leads are shares of the budget. The [journal](plan-marks.md) has more seeds.

| Case | Target | Measured |
|---|---|---|
| `EDITS`: ahead of an unedited twin | 1.5% | 0.04% |
| `LOST_BIDDERS`: the plan moves by | Nothing | 0.00% |
| `LATE_MATCHES`: delivered | 98% | 99.7–100% |
| `CHEAP_WINS`: off a straight line, with prompt notices | 10% | 5.0%. With notices after 2.5 s it leads by 38% |
| `RESUMED_IN_CROWD`: from the commit to the first bid | 0.3 s | 0.25 s on average, and at most 0.28 s. Another seed had **0.34 s** |
| `IDLE`, 600 bidders: pages, sessions and crowds bid on | 99% | 100% |
| `LAST_DOLLARS`, 600 bidders: $40 is bid within | 3 s | 0.9 s, or 1.6 s if one region wants it |
| `LOW_WIN_RATES`, other seeds: a day at 1%, 2%, 5% and 10% won | 93% and 98.5% for the first two | 93.0–93.4%, 99.4–99.6%, 99.6% and 99.6% |

### Paced prices

`bin/tamberlane simulate-delivery LOWEST_COST PRICE_SHOCKS --bidders 12 --rival-prices FILE` ran whole days with seeds 101 and 102, on the prices of iPinYou's 2013 auctions. The [journal](paced-prices.md) has their source, and the other controllers.

| Supply, against what the budget needs at `bid_cpm` | 3 times | 10 times | 100 times |
|---|---|---|---|
| Impressions a dollar against `fixed`; the targets are 1.5, 2.5 and 5 | 1.67–1.69 | 2.93–2.96 | 6.61–6.65 |
| Against the best single price under the same hold; the target is 85% | 94–95% | 93–94% | 111–112% |
| Least of a budget delivered; the target is 98% | 99.5% | 99.4% | 99.5% |

Half an hour after rivals' prices double or halve, spend is within 0.6% of the plan, and its pace within 3%. Over the next two hours the price ranges over 11–19%.

`bin/tamberlane bench --scenario priced` puts all 40,000 campaigns on `lowest_cost`, two modifiers and a model of a million rows. On four processors of a busy machine, where nodes run without the optimising compiler, two runs gave 4,456 and 4,826 answers per CPU-second. One `steady` run gave 6,974, so that is **64–69%**, where the target is 85%. The p99 was **47–77 ms** against 15. The [journal](models.md) has the cause.

With `--rate 2000 --campaigns 4000` on the same processors, the p99 was 13.6 ms in one run, and 13.4 ms in one of `--scenario model-swaps`, which replaces the model without a stop. Each took 9–21 s to store.

### Long billing windows

`bin/tamberlane simulate-delivery SIX_HOUR_DAY --bidders 8 --seed 1` plays a day with a six-hour window and 5% won. These are from `5991e49f`, and the [journal](billing-windows.md) has the steps.

| Spend | Target | `even` | `asap` |
|---|---|---|---|
| With 99% of losses heard, of the budget | 98% | 99.5% | 99.9% |
| With none heard, in bids against the counter's | 97% | 99.7% | 100.2% |
| With prompt inventory too, of the spend on that alone | 95% | 97.2% | 97.0% |

With 20,000 wins and 450,000 losses a second in that window, a shard's heap is about 4.2 GB, against a target of 6 GB. That is a sum, and no run had both parts.
The sets of wins and losses took 3.65 GB when filled directly with seven hours of notices. The whole books took 0.43 GB after 15 minutes of `bin/tamberlane simulate scale --losses 450000 --window-minutes 360`.

## Promises under faults

| Check | Size | Result |
|---|---|---|
| `bin/tamberlane simulate`, on `d4e7d079` | 101,750 fresh seeds | **3 failed.** In 940170460501 a lease kept money past its window. In 940170340645 a bidder had no permit or money for 250 ms, and in 940170660168 an overloaded ledger committed 89% of what it can |
| The fault runs with the 300 s window, on `d4e7d079` and 8 vCPUs | Seed 19357 | The money promises held. **`MixedFaultsTest` failed** with a gap of 0.32 s, and the others passed |
| The fault runs of `bin/check`, on `d4e7d079` | One run | The money promises held. **`RegionFaultsTest` failed** with a gap of 3.7 s, and the others passed |
| `lab/promise-check/run`, but for `spools`, on `d4e7d079` | Seeds 42, 121320827 and 771930214 | All held |
| Its `spools`, with the code of `f5d62300`, on 8 vCPUs | Seed 42, four runs | Three held. **One failed**: too few bids came to start the flood, and when it stopped, 63 wins that got only 503 were not on record and the replicas' reads differed |
| Freezes of a bidder, on `bb21f5a5` | 2,000 freezes, and 233,173 bids | No bid was late |
| `bench`'s drills, on `d46739e8` and 8 vCPUs | One run each, at 8,000 requests a second | No gap with a deaf leader, a slow disk or a healing region, and 0.02 s with a lost leader. Cuts took 0.22–0.34 s |
| A rolling upgrade from `8187283` under load, on 8 vCPUs | Seven runs | 93.5–96.2% of bids were kept |

The README lists the [known issues](../README.md#known-issues).

## Heavy admin calls

`lab/bench/readers bin/tamberlane ROW` starts one region on loopback, with three ledger nodes and 2 GB of heap each, and aims the calls at the leader for 20 s.
Meanwhile it asks a small campaign for a bid every 10 ms, and cuts another's budget twice a second. Heap is the most that the leader kept after any collection.
The host was a 32-core AMD EPYC, busy with other work. Each cell has the worst of three runs, and then the three.

| Row | Commit | Heap, MB | Requests bid on, % | Slowest cut, s | Outcome |
|---|---|---|---|---|---|
| `stalled`: 300 unread downloads of 60,000 wins | `f5b803d` | **2,048** (2,045, 2,048, 2,043) | **80.5** (100, 80.5, 100) | **19.1** (16.8, failed, 19.1) | The leader stopped answering once. |
| | `389dc6b` | 456 (384, 456, 420) | 100 | 0.35 (0.09, 0.20, 0.35) | 32 began, and 268 got 503. |
| `page`: one list of 100 campaigns with 100,000 sites each | `f5b803d` | **2,027** (2,016, 2,026, 2,027) | 100 | **Failed** | The leader stopped answering each time. |
| | `389dc6b` | 545 (525, 545, 542) | 100 | 0.08 (0.05, 0.08, 0.05) | The page was sent. |
| `money`: 128 readers of one such campaign | `f5b803d` | 171 (134, 171, 160) | **6.3** (47.1, 6.3, 11.2) | **4.79** (3.66, 4.28, 4.79) | |
| | `389dc6b` | 88 (56, 66, 88) | 100 (100, 100, 100) | 0.25 (0.04, 0.06, 0.25) | |
| `bulk`: eight clients repeat dry runs of files of about 100 MB; one run | `389dc6b` | 777 | 100 | 0.09 | 11 were answered, and 8 got 503. |

The later figures are from the change in `389dc6b`, built on its earlier base `474fef8`. In the `money` runs of `f5b803d`, the readers shared the script's process and the large campaign's pacing was `asap`, not `even`.

## History

One replica's books and real history files in virtual time, without Raft, leases or bidders. Each campaign has 1 KB of markup and a win every day.
Single runs on one thread of a busy 32-core machine, with the files in the page cache, and the JVM's heap limited to 2 GB.

```sh
mvn -pl product/ledger -am test -Dtest=LongHistoryTest -Dsurefire.failIfNoSpecifiedTests=false \
    -Dtamberlane.history-campaigns=40000 -Dtamberlane.history-days=400 -Dtamberlane.history-edits=24
```

| 40,000 budgets changed hourly, at e761ffd | Day 50 | Day 100 | Day 400 |
|---|---|---|---|
| Heap after a collection, with the test's own copy of the campaigns | 165 MB | 165 MB | 165 MB |
| Snapshot | 52 MB | 52 MB | 52 MB |
| History on disk | 3.6 GB | 6.9 GB | 7.0 GB |

On day 400, one campaign's 92 days of changes were read in 10 ms. Every campaign's spend took 0.43 s for a day 90 days back, and 2.8 s for all 92 days, before formatting.
