# A million notices a second

## The question

The ledger's share of 12 M requests a second is 200,000 wins and 850,000 losses a second. The target is all of it on 12 cores for the five nodes, with cuts in 2 s. It had last been tried on 8 cores, which it filled at 479,000.

`bench-ledger` could not show it. Its played brokers kept at most 400,000 notices waiting, which is less than this load has under way at a wait of 0.4 s, and it timed no cuts. They now keep a second's worth, and it cuts one campaign's budget each second.

## At full size

`bench-ledger --wins 200000 --losses 850000 --shards N --ledger-cpus LIST --warm-up 25s --duration 15s`, with 40,000 campaigns. Two runs at a time shared an idle machine of 32 vCPUs: 12 for each ledger, and 4 more for its played brokers and relay. Each row is one run, before the change below, and each charged exactly what it acknowledged.

| Shards | Wins, losses a second | Cores | A win's mean wait, ms | Slowest cut, s |
|---|---|---|---|---|
| 3 | 199,508, 848,014 | 9.7 | 214 | 0.86 |
| 4 | **174,188, 709,572** | 10.2 | 279 | 1.67 |
| 4, with more inlining | **190,816, 810,349** | 9.3 | 250 | 1.46 |
| 8 | 199,953, 849,798 | 7.2 | 177 | 0.61 |

So two runs of four carried it all, and every cut was in time. **That does not yet show the target met.** Fifteen seconds are less than the time between snapshots. By the log's rate, the 128 MB that calls for one fell inside the window with four shards, and outside it with three and eight. The two runs that fell short also had the same half of the machine.

## Shards took their snapshots together

Shards under even load fall due together, on every node. A snapshot is written and then read back, so twenty threads could compete with twenty that apply.

We tried that at an eighth of the size: `--wins 25000 --losses 105000 --campaigns 10000 --shards 4 --duration 35s`, with a snapshot every 20 MB and everything on four processors of a busy machine. The builds took turns, and all runs carried their load.

| | Most snapshots seen at once | A win's mean wait, ms | Slowest cut, s | Cores |
|---|---|---|---|---|
| As before | 8, 5 | 276, 195 | **2.79**, 1.15 | 2.45, 2.40 |
| A trial in which each node writes one at a time | 3, 3 | 154, 153 | 0.67, 0.43 | 1.94, 2.01 |
| **The same, but one waits 10 s at most** | 4 | 155 | 0.64 | 1.90 |

The cores were lower between snapshots too, which taking turns does not explain, so part of the difference may be the machine's.

The trial could have kept one shard's log from ever being trimmed, since four large shards can fill all the time between them. A queue would stall behind a shard that has no leader, and so applies nothing. Hence the limit. A snapshot that a follower needs does not wait.

## What is left

The full size has not been run with this change, nor for long enough to hold several snapshots. Applying is seven tenths of a follower, at about 1.5 µs for a notice and its share of the reports, and [small changes to it](ledger-cold-caches.md#applying) gave 2% each.
