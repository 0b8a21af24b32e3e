# What the ledger, the brokers and a bidder's other threads cost

**The ledger and brokers still take about 0.9 cores in `bench`, where the target is 0.5.** Reading ahead and dropping streams saved about 0.03. Two fifths of the rest is compiling that a node does once, and the remainder has no peak.

## Where the time goes

One default `bench` of e0de861b, on an idle machine of 32 vCPUs, gave 22,034 answers per CPU-second.

| Threads | Millicores | What limits them |
|---|---|---|
| Request threads | 3,044 | Not this page's subject |
| Writing and syncing wins | 301 | 135 µs for each win. See [below](#the-first-write) |
| The ledger's compilers | 306 | About 240 methods a node in the 25 s, at 4 to 5 ms each |
| Applying, and Ratis's log | 208 | Cache misses |
| The pacer | 71 | Cache misses |
| The ledger's links, Raft and status | 164 | About 150 wake-ups a second on a follower, each with cold caches |
| The ledger's collector | 36 | One young collection in 18 s |
| Brokers, of which compilers | 156, 51 | |
| Bidders' links; their compilers | 101; 74 | |

So a ledger and brokers that cost nothing would give 1.27 times, and reaching the target would give 1.11. On four shared processors at 40,000 requests a second, the nine processes took 820 millicores in `bench`'s window, and 460 when the load was two minutes old.

## What was changed

Figures are millicores unless a row says otherwise. The first three rows are from one pair of runs of `bench`, side by side on 16 idle vCPUs each, so they are good to a few millicores. That pair gave 22,169 and 22,244 answers per CPU-second, which is no measurable gain. Its p99 was 8.9 and 9.5 ms, and its p99.9 was 11.6 and 21.8, which we did not trace.

| Change | Threads | Before | After |
|---|---|---|---|
| `Preloader` reads 64 campaigns ahead of the pacer. A division walks the wanting accounts only, and none for unused features | Leader | 71 | 63 |
| The same for funnels, and no streams in the ticks of `Stalls` | Status, five nodes | 48 | 40 |
| No streams for each vote, tick and reported campaign | The ledger's links and Raft; brokers | 121; 99 | 114; 94 |
| `SliceWalk` reads 32 slices ahead of their reviews | Links of a bidder at about 2,000 requests a second | 16.7, 15.8 | 16.1, 15.3 |
| The metrics page is written one name at a time | Its thread, ms a page | 5.5, 5.6 | 3.9, 3.7 |

The last two rows are four bidders in one run, two of each build. The new ones had 17% more requests, so we put `SliceWalk`'s gain at about 6%. No decision changes: the simulator's summaries were the same on 60 seeds for the first three rows, and on 100 for `SliceWalk`.

We expected the pacer to halve, since half of its samples were first reads of an object. It fell by a ninth. The estimator's and the throttles' objects are not read ahead.

**The metrics page** showed array copies inside the writing of help texts. On a virtual thread, JDK 25's `BufferedWriter` starts at 512 characters and grows to just what each write needs, and the Prometheus library writes single characters. So a page copied its buffer thousands of times, and a bidder that was asked once a second also spent 0.8 millicores collecting that. A first test of the allocation passed on the old code, because it ran on a platform thread.

## The compilers

A follower compiles about 4,700 methods with the optimising compiler in its first three minutes, and a quarter of that code is compiled again. Ratis and its libraries are about half of what falls in `bench`'s window. Each row below is one node beside others that did the same work.

| Option | Result | Verdict |
|---|---|---|
| The optimising compiler after a fifth as many calls | A follower took 82 millicores in the window, against 102 and 105, and a broker 24 against 32. But both followers had used 27 CPU-seconds by second 75 | It would raise `bench` by about 2.5%, only by moving work before the window. Not taken |
| The same with less inlining and no loop optimisations | 88, and the same total | Not taken |
| A bidder's escrow, Netty and socket code at a tenth of the thresholds | In the second minute, links 11 against 14 to 15, and the compiler 7 against 11 to 13, for about 1.5 s more at first | It adds to a start, which starved machines can least afford. Not taken |
| No optimising of the JDK's class-loading and handshake code | About 0.5 s less of a start's 11 to 25 CPU-seconds | It needs a misuse of `MaxNodeLimit`. Not taken |
| `FreqInlineSize=100` in the ledger | Applying 6% less, and compiling 50% more | It pays only under heavy notices. Not taken |
| A fixed young generation | 0.6 s less collecting in a ledger node's start, but its longest pause on starved processors was 750 ms, against 250 to 620 | Not taken |
| A larger first metaspace | Two concurrent cycles fewer, and no less CPU | Not taken |

The ahead-of-time cache was not tried again. [Two trials](bidder-start-up.md) found that it is tied to one JDK and one set of jars, and needs a loaded cluster to train. A bidder's start is as it was, since its rehearsal sets the time.

## Applying

`simulate scale --wins 20000 --losses 85000` ran four builds at once, and moved each to the next processor every 100 ms. Without that, one build varied by a fifth. These are cores in the second minute.

| Unchanged | Numbers decoded with no branch on their length | The estimator reads ahead | Both |
|---|---|---|---|
| 0.119, 0.121 | 0.117 | 0.118 | 0.115, 0.116 |

Two percent each did not earn the code, and the first is slower until it is compiled. Both are in [the patch](ledger-cold-caches.patch).

## The first write

Nothing was changed. Of the syncing thread's samples, 70% are in `fdatasync`, 15% in the two writes and their encoding, and 11% in waiting for the next win. It sleeps about four times for each win. Filler in the page would save an eighth, by a trial in [the unreleased work](unreleased-features.md), which is under 1% of `bench`, and older releases would take it for damage. Only a sync that serves several wins is much cheaper, and that [lengthens the gap](first-write.md).
