# The figures of 0.4.0

These are the runs behind [Benchmarks](../docs/benchmarks.md). They ran on fresh EPYC machines of 32 vCPUs, several at once under `taskset`. Whole runs of `bench` had 8 vCPUs each, and moved to the next eight in each round. "Old" is `76440c80`. Lists give the rounds in order, and no run is left out.

## Is the tail worse on a starved host? No

We [suspected](cost-of-revision-2.md) the rule that works off a swell, which raised the saved time from 0.1 to 0.5 s. Those pairs had met different hosts, so this time we starved them alike. In the measured 25 s, each of a run's processors had a real-time busy loop. It ran in spells of 0.3 to 2 s, 0.5 to 2.5 s apart, and in bursts of 12 ms on average within a spell. All runs of a round had the same seed for those, and the generator was starved too. Every audit passed.

**Bursts fill 45% of a spell.** `bench --rate 25000 --bidder-threads 1 --servers BUILD` at `67033a47`, with seeds 509085, 981211 and 922695. The host itself withheld 6, 5 and 205 vCPU-seconds in the three rounds.

| | Late, % | p99, ms | p99.9, ms | Bids a second |
|---|---|---|---|---|
| `e0de861b` | 0.14, 0.52, 26.7 | 49, 72, 477 | 90, 119, 610 | 10,159, 10,176, 9,501 |
| As it is | 0.14, 0.04, 26.9 | 46, 48, 377 | 95, 76, 442 | 10,165, 10,189, 9,472 |
| Without the rule | 0.42, 0.84, 25.6 | 64, 84, 553 | 112, 116, 672 | 10,166, 10,135, 9,653 |
| Without [bookmarks](bookmarks.md) | 0.90, 0.44, 21.1 | 85, 72, 565 | 134, 105, 672 | 10,123, 10,156, 9,703 |

**Bursts fill 65%,** at `--rate 35000` and `e23659a7`. We tried this first, and it was too much: every p99 was the generator's limit of a second. The host withheld 1,633, 395 and 248 vCPU-seconds in the rounds of the first four rows (seeds 136285, 463840, 131002), and 505, 304 and 201 in the others' (149450, 231475, 52030).

| | Late, % | Bids a second |
|---|---|---|
| `e0de861b` | 74.8, 62.8, 65.1 | 10,488, 12,665, 11,689 |
| As it is | 91.1, 76.2, 69.9 | 9,916, 11,967, 11,207 |
| The same again | 88.0, 64.7, 64.0 | 9,663, 12,078, 11,213 |
| Without the rule | 88.3, 72.2, 68.2 | 10,511, 12,027, 11,339 |
| As it is, with `--connections 1024` | 82.1, 73.5, 65.3 | 12,673, 12,957, 13,241 |
| Without the rule | 88.6, 69.1, 66.8 | 12,658, 13,056, 12,787 |

Beside the last two rows, two runs had no busy loops:

| | Late, % | p99, ms | p99.9, ms | Bids a second |
|---|---|---|---|---|
| As it is | 0.004, 0.055, 0 | 40, 48, 18 | 69, 79, 50 | 14,282, 14,242, 14,250 |
| Without the rule | 0.099, 0.043, 0 | 48, 40, 16 | 87, 79, 24 | 14,281, 14,243, 14,249 |

**So the rule stays, and we changed nothing.** It could hardly have been the cause: it acts on a queue of over 256 requests, and `bench` has 256 connections to a bidder. Two runs of one build differed by up to 11 points, which is more than the rule made.
One difference is left. In the collapse, `e0de861b` made 4 to 9% more bids than the six runs of the later build as it is, and had the fewest late in two rounds. That did not show under the milder starvation, and we did not trace it.

## One core

`lab/measure/saturate --warm-up 25 OLD NEW 'OLD +all' 'NEW +all'` at `67033a47`, with seeds 651255, 662295 and 881483. The four bidders took turns on one processor of eight, for ten steps each, and old and new swapped places in the second round. The host withheld 9, 2 and 1 vCPU-seconds.

| The highest pass, requests a second | Old | New |
|---|---|---|
| Plain | 32,042, 29,576, 31,518 | 32,888, 24,916, 28,936 |
| `+all` | 6,998, 7,956, 7,762 | 21,716, 24,318, 26,224 |
| `--https --gzip` | 18,510, 18,198, 18,368 | 19,358, 21,186, 20,662 |
| Both | 7,012, 6,360, 6,509 | 15,424, 14,928, 16,178 |

The new plain rate was the lower in two rounds of three. The staircase is noisy, since in the second round all features gave 98% of it. But it shows no gain.

## The ledger

`bench-ledger --wins 200000 --losses 850000 --shards 8 --ledger-cpus TWELVE --warm-up 25s --duration 90s` at `67033a47`, on 16 vCPUs beside the runs above. **It meets [the target](a-million-notices.md),** to within 0.4% of the offered rate.

| Wins, losses a second | Cores; the busiest node's | A win's mean wait, ms | Slowest cut, s | Between regions, MB/s | Wins charged, and acknowledged |
|---|---|---|---|---|---|
| 199,227, 849,574 | 10.25; 2.48 | 230 | 1.32 | 61.2 | 21,048,571 |
| 199,897, 849,558 | 8.70; 1.97 | 168 | 0.45 | 60.4 | 22,446,924 |
| 199,980, 849,922 | 8.17; 1.93 | 167 | 0.48 | 60.4 | 22,584,941 |

One shard had `--wins 1200000 --losses 0 --warm-up 20s --duration 30s` at `0dbc888c`, with everything on 12 vCPUs. All three runs were exact.

| Wins a second | Cores | A win's mean wait, s | Slowest cut, s |
|---|---|---|---|
| 316,379, 356,030, 446,801 | 6.55, 6.35, 6.51 | 3.6, 3.2, 2.7 | 1.29, 1.13, 1.15 |

That is less than the 550,000 that we had published, so we ran both releases side by side on 13 vCPUs each, with `--wins 600000` and their own `bench-ledger`. The new one was `d8949fe5`. All were exact, and **the builds are level,** so the old figure was probably its machine's.

| | Wins a second | Cores | A win's mean wait, s |
|---|---|---|---|
| Old | 359,865, 357,927, 312,006 | 6.02, 5.75, 5.78 | 1.1, 1.1, 1.3 |
| New | 303,470, 406,305, 391,945 | 7.23, 6.53, 6.22 | 2.0, 1.4, 1.5 |

## Overload

`lab/measure/overload --https --gzip --runs 1 --connections 2400 OLD NEW` at `0dbc888c`, on 7 vCPUs, with seeds 205596, 92135 and 963392. The host withheld 12, 3 and 0 vCPU-seconds. None of 759,917 bids was late, and every win was on record. The capacity that was measured before each step moved between 19,000 and 36,000 a second, which is why a share can pass 100.

| Load | Bids, % | Late, % | Held back, % | p99, ms |
|---|---|---|---|---|
| Old: 1 | 92, 79, 97 | 0 | 0 | 29, 36, 29 |
| 1.3 | 44, 65, 73 | 3.9, 0, 0 | 42, 0, 0 | 1,780, 8, 4 |
| 1.6 | 75, 70, 54 | 0 | 0 | 5, 6, 7 |
| 2 | 30, 15, 34 | 2.3, 0, 0 | 33, 0, 0 | 1,756, 7, 5 |
| 3 | 28, 70, 71 | 0.6, 1.8, 1.5 | 0.3, 57, 56 | 41, 1,748, 1,745 |
| New: 1 | 72, 93, 80 | 0 | 0 | 43, 21, 12 |
| 1.3 | 69, 82, 61 | 0 | 0 | 17, 12, 11 |
| 1.6 | 65, 71, 77 | 5.5, 1.0, 2.1 | 25, 44, 18 | 1,600, 996, 1,263 |
| 2 | 94, 85, 88 | 0.5, 0.6, 0.7 | 44, 50, 46 | 22, 1,037, 898 |
| 3 | 128, 105, 97 | 0.6, 0.4, 0.3 | 45, 59, 63 | 1,154, 14, 12 |

The valley at twice capacity is gone. The price is at 1.6 times, where the old build answered everything and the new one holds its clients back.

## The tail through edits

`bench --scenario latency --capacity 26000 --bidder-threads 1 --duration 25s` at `0dbc888c`, with seeds 705870, 568728 and 53289. The host withheld 136, 65 and 14 vCPU-seconds. Every audit passed.

| | The worst second's p99, ms | The run's p99 | Late, % |
|---|---|---|---|
| Old | 169, 110, 210 | 114, 91, 178 | 3.8, 1.2, 5.4 |
| New | 168, 295, 229 | 145, 215, 185 | 4.8, 4.1, 1.9 |

## Starts

`lab/measure/start-up` at `0dbc888c`, beside the runs of `overload`. The three rounds used the same campaigns.

| | Until ready, s | CPU, s |
|---|---|---|
| 400,000 campaigns on 8 vCPUs: one of each role | 26.1, 28.2, 29.8 | 117, 123, 126 |
| A broker | 8.2, 7.1, 6.7 | 11, 10, 8 |
| A broker 150 ms away | 19.6, 19.8, 18.8 | 13, 12, 10 |
| A bidder | 17.5, 17.7, 15.2 | 54, 54, 42 |
| 40,000 on 5 vCPUs: one of each role | 15.2, 15.6, 14.2 | 50, 50, 45 |
| A bidder | 13.9, 13.6, 12.9 | 26, 25, 22 |

A bidder with 40,000 [took 10.4 s](starting-with-many-campaigns.md) before its warm-up had a least number of bids. We take that for the cause of the 3 s more, and did not test it.
In one run of `e23659a7` on another machine, three ledger nodes, two brokers and two bidders with 400,000 campaigns shared 8 vCPUs, and all were ready after 51.5 s. Under 10,000 requests a second, a broker took 9.6 s, a ledger node 23.2 and a bidder 26.4.

## The first version

`d30e03b` and `0dbc888c` each ran their own `bench --rate 25000 --bidder-threads 1`, beside the runs of the edits. Every audit passed. The first version can't carry that rate on 8 vCPUs, so its answers per CPU-second are those of an overload.

| | Answers per CPU-second | Late, % | p50, ms | Cores: bidders; ledger |
|---|---|---|---|---|
| First | 3,712, 2,619, 3,991 | 29, 41, 20 | 0.9, 5.1, 0.7 | 2.13, 2.06, 2.18; 2.29, 3.21, 2.44 |
| New | 12,215, 11,679, 12,261 | 0 | 6.3, 6.1, 6.1 | 1.25, 1.34, 1.28; 0.66, 0.68, 0.62 |

So we ran them again at `--rate 10000`, with `d8949fe5` and seeds 411480, 674098 and 659135, on a quiet host. Every audit passed. The first version's generator sent half to two thirds as many losses.

| | Answers per CPU-second | Late, % | p50, ms | p99, ms |
|---|---|---|---|---|
| First | 3,183, 3,003, 2,586 | 0, 1.8, 5.3 | 0.4 | 2.8, 95, 324 |
| New | 6,997, 7,176, 7,550 | 0 | 6.1 | 12.0, 11.8, 11.8 |

## Protobuf

These ran beside those, at `--rate 25000`.

| | Answers per CPU-second | Millicores of the request threads |
|---|---|---|
| JSON | 12,233, 12,717, 13,187 | 911, 872, 842 |
| `--protobuf` | 12,224, 13,248, 13,550 | 890, 825, 794 |

## Delivery

`simulate-delivery FIELD --campaigns 1000 --rate 3000 --seconds 300` at `d8949fe5`, with seeds 781955, 163382 and 697254, delivered 98.85, 98.35 and 98.44% with 12 bidders. With 48 it was 98.82, 98.56 and 98.20, and with 600 it was 96.45, 95.80 and 94.63.

## Whole runs of the release

`bench --rate 25000 --bidder-threads 1` at `b44bd6c4`. Old ran under the new generator, by `--servers`. Every run that ended passed its audit, with no late answer. The rows of one table ran side by side.

Seeds 981441, 952881 and 676335, with 95, 38 and 24 vCPU-seconds withheld:

| | Answers per CPU-second | p99, ms | p99.9, ms | Cores of the ledger and brokers | Millicores that write and sync wins |
|---|---|---|---|---|---|
| Old | 11,920, 11,613, 12,403 | 11.9, 11.8, 11.8 | 15.0, 14.8, 14.5 | 0.78, 0.83, 0.75 | 164, 168, 163 |
| `e23659a7` | 12,126, 11,647, 12,068 | 12.3, 12.3, 11.8 | 18.1, 17.5, 15.2 | 0.78, 0.80, 0.79 | 127, 132, 133 |
| New | 12,095, 11,855, 11,962 | 12.5, 11.8, 12.2 | 20.1, 15.5, 17.5 | 0.78, 0.79, 0.80 | 130, 137, 128 |
| New, `priced` | 14,614, 13,643, 14,229 | 11.7, 11.5, 11.5 | 14.8, 14.1, 14.8 | 0.53, 0.53, 0.51 | 101, 128, 123 |

**There is no gain on plain requests,** where earlier hosts had shown 2 to 9%. Old took about 25 s longer in all, and so probably measured later, on a machine that the others were leaving. It also had less withheld from its processors. Both favour it, and may explain its shorter tail.
`priced` beats the plain run mostly through its ledger, which has probably compiled more by then. Its bidders took 1.18, 1.30 and 1.25 cores, against 1.29, 1.32 and 1.29.

Seeds 123748, 976557 and 155114, with 16, 215 and 18 withheld:

| | Answers per CPU-second | p99, ms | p99.9, ms |
|---|---|---|---|
| Old, `full` | None: we had allowed each run 190 s, and it needs about 200 | | |
| `e23659a7`, `full` | 8,391, 8,182, 8,808 | 13.1, 13.4, 12.4 | 22.4, 36.1, 16.5 |
| New, `full` | 8,309, 8,394, 9,197 | 12.5, 12.7, 12.5 | 19.3, 26.5, 16.9 |
| New, plain | 11,740, 10,368, 11,709 | 12.4, 14.0, 11.9 | 16.3, 21.8, 15.2 |

That mistake left time for one more round, with seed 931943 and 2 withheld:

| | Old: answers per CPU-second; p99, ms | New |
|---|---|---|
| `--https --gzip` | 10,347; 11.8 | 10,491; 12.1 |
| `--scenario full` | 8,201; 11.4 | 9,085; 12.4 |

So we ran three more rounds of those four, with the last fixes of the clock reports and erasures. The seeds were 988499, 394356 and 612206, and the host withheld 157, 60 and 11 vCPU-seconds. Every run exited 0.

| | Answers per CPU-second | p99, ms | Late, % | The bidders' cores |
|---|---|---|---|---|
| Old, HTTPS | 8,459, 10,544, 10,549 | 514, 12.7, 11.4 | 9.3, 0, 0 | 1.85, 1.64, 1.64 |
| New, HTTPS | 9,706, 9,614, 10,728 | 27.8, 303, 11.7 | 0.2, 4.0, 0 | 1.78, 1.71, 1.59 |
| Old, `full` | 8,156, 8,122, 8,308 | 12.0, 12.0, 11.5 | 0 | 2.07, 2.10, 2.03 |
| New, `full` | 8,641, 9,177, 9,798 | 189, 17.0, 12.5 | 4.1, 0.02, 0 | 1.75, 1.68, 1.59 |

The new build had the longer tail in five pairs of six. It is ready sooner, so it is measured while the other runs are still starting on the same host. We did not separate that from a real difference.

At 0.4.0-beta.2, three pairs each had given ratios of 1.05 over HTTPS, 1.16 for `priced` and 1.27 for `full`.

## Not measured again

We did not repeat `priced` against the old release, `bench` on 16 vCPUs, `overload` in plain HTTP, the surge of new connections, the broker's death among 600 bidders, the spools' drain, the refill of a ledger node, or anything on separate machines. Nor did we time the routes and commands on 400,000 campaigns.
