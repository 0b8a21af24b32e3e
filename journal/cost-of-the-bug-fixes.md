# What the bug fixes cost, as they grew

We timed four commits against b6e10370, each in three alternating runs on a virtual machine that ran nothing else. [Benchmarks](figures-before-0.4.md#what-the-fixes-of-020-beta2-cost) has the method and the last comparison. These are the first two.

| | b6e10370 | `2f1db72d` | b6e10370 | `d20ee634` |
|---|---|---|---|---|
| Answers per CPU-second | 23,975, 25,155, 27,607 | 26,938, 26,932, 25,395 | 21,672, 27,419, 28,128 | 27,837, 30,724, 27,234 |
| p50, ms | 3.26, 3.28, 2.94 | 3.18, 3.04, 3.22 | 4.61, 2.82, 2.99 | 3.06, 3.07, 3.07 |
| p99, ms | 6.82, 7.23, 7.39 | 8.00, 6.88, 7.07 | 117.25, 6.75, 7.71 | 7.49, 7.55, 7.30 |
| A win notice's p99, ms | 428, 424, 428 | 426, 430, 428 | 471, 426, 426 | 426, 420, 426 |
| A bidder's memory, MB | 333, 345, 347 | 367, 356, 362 | 334, 358, 356 | 362, 365, 357 |
| Delivered | 86.4% in each | 86.4%, 86.3%, 86.5% | 87.0%, 86.9%, 87.0% | 87.0%, 87.0%, 87.1% |
| The ledger's cores | 1.36, 1.17, 1.13 | 1.36, 1.26, 1.24 | 1.17, 1.27, 1.15 | 1.26, 1.15, 1.15 |

The host was busy in the older build's first run both times.

This is the third. Every run passed its audit, and charged each win once.

| | b6e10370 | `a3ce5809` |
|---|---|---|
| Answers per CPU-second | 26,212, 25,873, 25,472 | 27,284, 23,987, 28,549 |
| p50, ms | 3.09, 3.22, 2.94 | 3.06, 3.18, 3.12 |
| p99, ms | 7.04, 7.39, 6.30 | 7.14, 6.91, 7.55 |
| A win notice's p99, ms | 420, 426, 424 | 428, 426, 428 |
| A bidder's memory, MB | 344, 356, 354 | 372, 344, 352 |
| Delivered | 83.7%, 83.7%, 83.8% | 83.6%, 83.7%, 83.9% |
| The ledger's cores | 1.15, 1.09, 1.25 | 1.36, 1.25, 1.37 |

The ledger took 10 to 18% more CPU in each of its rounds. A win notice's p99 was 1% longer, which the fourth comparison did not repeat.

After the first we reported 5% more memory at a bidder. The older build's own runs later reached 358 MB, which put that in doubt, but the fourth, of `3ddf62a3`, showed 5 to 8% in each round.
In `bench-ledger` the ledger took more CPU in three comparisons of four, and most in the last: 14 to 35%. The host was busy then, yet the newer build's quietest run still took more than any of the older's. We did not look for the cause.
Delivery was 86.4%, 87.0%, 83.7% and 86.5% for the same older build, and we did not find out why. Only figures from one comparison can be compared.
