# Figures that the manual no longer has

These stood in docs/benchmarks.md until 0.4.0-beta.1.

## What the fixes of 0.3.0-beta.3 cost

`bin/tamberlane bench` shows no cost in processor time. Its p99 was 0.1 to 0.4 ms higher in each round. The builds took turns on a 32-vCPU machine that ran nothing else. Every run passed its audit, with no late bid.

| | 0.3.0-beta.2 | `6cc53ef6` |
|---|---|---|
| Answers per CPU-second | 20,207, 21,030, 20,445 | 21,997, 22,349, 21,156 |
| p99, ms | 8.03, 7.94, 7.87 | 8.19, 8.38, 8.00 |
| Cores of the bidders | 3.88, 3.72, 3.82 | 3.60, 3.55, 3.74 |
| Cores of the ledger nodes | 0.91, 0.89, 0.93 | 0.82, 0.79, 0.85 |

## What the fixes of 0.3.0-beta.1 cost

`bin/tamberlane bench`. The builds took turns on a 32-vCPU machine that ran nothing else, but whose host was busy, most of all in the second round. Every run passed its audit, with no late bid.

| | 0.2.0-beta.2 | `316389c6` |
|---|---|---|
| Answers per CPU-second | 25,801, 21,698, 26,157 | **25,569, 20,156, 22,479** |
| p99, ms | 7.39, 50.69, 7.90 | 6.94, 63.49, 6.27 |
| Cores of the bidders | 2.96, 3.53, 2.95 | 2.97, 3.82, 3.45 |
| Of those, to write and sync wins as they arrive | 0.01 | 0.18, 0.22, 0.18 |
| Cores of the ledger nodes | 0.77, 0.91, 0.75 | 0.80, 0.97, 0.86 |

The newer build was behind in each round, by 1, 7 and 14%.

## What the fixes of 0.2.0-beta.2 cost

`bin/tamberlane bench`, and then `bench-ledger --warm-up 25s --duration 15s`. The builds took turns on a 32-vCPU machine that ran nothing else, but whose host was busy. Every run passed its audit, and charged each win once.

| | 0.2.0-beta.1 | `3ddf62a3` |
|---|---|---|
| Answers per CPU-second | 17,157, 27,175, 23,511 | 25,336, 28,819, 22,681 |
| p50, ms | 36.10, 2.99, 3.30 | 3.28, 2.99, 3.22 |
| p99, ms | 198.66, 7.14, 8.13 | 8.96, 8.16, 7.14 |
| Late or unanswered | **21.5%**, 0.000%, 0.000% | 0.000% in each |
| A win notice's p99, ms | 532, 430, 434 | 428, 424, 434 |
| A bidder's memory, MB | 346, 348, 345 | **365, 365, 374** |
| Delivered, with no campaign counted above the counter | 85.9%, 86.5%, 86.6% | 86.5% in each |
| Cores of the ledger nodes in `bench` | 0.98, 0.73, 0.76 | 0.77, 0.70, 0.88 |
| `bench-ledger`: cores of all five nodes | 1.42, 1.15, 1.19 | **1.62, 1.50, 1.61** |
| Seconds that the vCPUs waited for the host, summed over both commands | 578, 98, 171 | 159, 6, 194 |

**In `bench-ledger` the ledger took 14 to 35% more CPU in each round, and a bidder in `bench` took 5 to 8% more memory.** The causes were not looked for. The other figures overlap.
The host held back the older build's first run most, so that run shows no gain for the newer. Delivery differs by a few points between [such comparisons](cost-of-the-bug-fixes.md), for both builds alike.
The fixes after `3ddf62a3`, some of which change pacing in the ledger, were not timed. The most wins that a shard can commit was not measured again, nor were the figures for overload and pacing below.

## Many bidders

592 bidders of one thread took 2,000 plain requests a second each, or 1,184,000 in all. Eight shared each machine with their generator. There were five ledger nodes, eight brokers and the 300 s window.
The figures are of seconds 60 to 100, and those of `8187283` are from earlier runs on other machines.

| | Target | `8187283` | `b6f6a921` |
|---|---|---|---|
| Started at once, until all are ready | 10 s, with 1.1 leases a bidder | About 120 s | **53 s, with 2.2** |
| Cores, all servers | Half, and then 35 | 80–90 | **65.1** |
| Of those, brokers and ledger | A third | 5 | **2.76** |
| p50 and p99, ms | A p99 under 12 | 2.7 and 4.8 | 6.0 and 11.0 |
| MB: a bidder, a broker | 200, 400 | 340, 1,450 | **312, 560** |

The audit passed, with no late bid in 46.2 M, and 2,538,911 wins each charged once. Of the answers 0.008% were late, but **73% in the first 10 s**, while bidders and generators were both cold.
