# Where the main job's time goes

## The question

Every profile that chose our speed work came from one machine, with four bidders at 25,000 requests a second each. The job has 600 bidders at 2,000 each, where a bidder's fixed costs and wake-ups may outweigh its requests.
One machine can't hold them: 600 bidders need about 200 GB and 65 cores. So, at full size, where does the time go, which machines are last, and what gives first at 1.5 and 2 times the load?
`lab/fleet/main-job.json` is the smallest layout that we expect to carry it: 30 machines of 8 vCPUs for bidders and their generators, and nine of 4 for the ledger and brokers.

## The first run, on 7e607506

One run, of plain requests over HTTP, with 40,000 campaigns and four sites 70 to 150 ms apart. The rate rose in three steps for 60 s, stayed at 1.2 M for 80 s, and then was 1.8 M and 2.4 M for 30 s each.
The machines were AMD EPYC guests. Each had 20 bidders and their generator, so no request crossed the network. `fleet report` prints most figures here, and those at 1.2 M are of seconds 100 to 140.

| | The start: 600 bidders at once | Serving 1.2 M requests a second | Saving a win |
|---|---|---|---|
| It took | 184 s | 90.7 cores, or **76 µs a request**: bidders 86.6, ledger 2.6, brokers 1.5 | 549 ms for the slowest 1%, at the median generator |
| The limit | About 5 s | About 24 cores, or 20 µs | About 200 ms |
| How we counted it | 40,000 campaigns at 50 µs each, for 20 bidders on 8 vCPUs. It is an estimate, and assumes code that is already compiled | The floor server's 14 µs for the kernel's part, and 6 to read and match a request, both from earlier profiles. It needs batches, which 2,000 requests a second hardly give | From the farthest region to the leader and back, 118 ms, and from the leader to a majority, 70 ms, with two syncs |
| Against the limit | 37 times, and 17 for the median | **3.8 times** | 2.7 times |
| Half; 90%; the last | 83 s; 110 s; 184 s | A typical request took 7.3 ms. The slowest 1% took 32 ms on the median machine, and 1.0 s on the machine at 90% and on the last | Not measured by machine |
| The long tail | 75 s | 1 s | |
| Computing | 86%, on the median machine | 28% of the bidders' machines, generators included | 12% of the ledger's machines |
| In the kernel, which sends | 10% | 26% | 5% |
| Waiting for the disk | 0% | 5%, with the disks busy for 75% of the time | 0%, with the disks busy for 2% |
| Withheld by the host | 2% | 17% | 8% |
| Idle | 2% | 24% | 75%, waiting for notices and for peers |
| Why the last were last | A start takes the median bidder 32 CPU-seconds. The last machine needed 70 for the same work, so its processors were slow. The two before it lost 21% and 22% to their hosts | **Their hosts.** All had the same load. The share of answers missed follows the share withheld, with a correlation of 0.93 | Distance, we suppose |

The tail is clearest by machine.

| The host withheld | Machines | Answers late or not sent, from when they were due | p99, ms |
|---|---|---|---|
| Up to 6% | 12 | 0.1% at most | 11 to 19 |
| 10% to 21% | 9 | 0% to 39% | 14 to 98 |
| 25% to 68% | 9 | 29% to 100% | 73 to 1,073 |

In all, 24% were missed. The bidders shed only 0.3%, and by their own clocks took over 15 ms for 6.6%, and over 80 ms for 0.2%. So most of that lateness lay in the generators, which starved on the same machines and sent late. This layout can't say what an exchange would have seen.

### Where a bidder's 72 µs go

| Threads | µs a request | What they do |
|---|---|---|
| The request thread | 45.5 | It computed for 5.2% of the time, was in the kernel for 3.9%, **waited for a processor for 12.5%**, and slept for the rest |
| Writing and syncing pages of wins | 7.2 | 300 µs for each win |
| The compilers | 7.0 | Still, over three minutes after the start |
| Links | 6.3 | Permits, grants and reports: 13 millicores a bidder |
| Status pages | 3.9 | Our own reading of the metrics, once a second, at 8 ms each. It would be a fifteenth at a usual interval |

With 1.5 and 2 times the load, a request cost its thread 42 µs, and the other threads hardly grew. So **over a third of a bidder's cost is fixed**, and a small bidder pays about 1.5 times as much for a request as `bench`'s do.

### Past the job

At 1.8 M, the seven machines whose hosts withheld 1% or less missed 0.3% at most. At 2.4 M none kept up: the generators and bidders filled their machines, and 1.76 M a second were answered. The ledger never passed 4 cores, and no spool was used, but it dropped a fifth of the losses at 2.4 M, which we did not trace.

The audit found all 5,413,174 wins charged once, and no budget passed. **It failed on one late bid in 98 M,** which reached its generator after 80.6 ms of 80, in second 23, on a machine that was losing 35% to its host. No packets were captured, so we can't say whether it left in time.
The bidders opened 1,478 leases during their start, where 600 would do. On the slowest machine their links to brokers fell and rose again within seconds of the start.

### What it tells us to do

1. The machines were busy, so give each less to do: the request thread first, then the first write of a win and the links' fixed work.
2. The tail is slow hosts, so move load off them. Nothing did.
3. A start is all computing, so cut its 32 CPU-seconds.
4. The ledger and brokers are 4% of the cost at this size. They matter for failures, not for this figure.

Our mistake: we ran `down` on each machine straight after its own `audit`, which stopped the ledger under the auditor. The verdict above is from the same records, after a restart of the five ledger nodes. The run held 276 vCPUs for 15 minutes.

## The second run, on 793de65c

The question: do the gains that were measured on a few processors, in reading, the first write, shedding and the start, hold for 600 small bidders? The plan and the layout are the same, on other hosts.

**It collapsed.** The bidders were ready sooner: half after 63 s, 90% after 82 and all after 94. But within 5 s of the first requests they began to change brokers, and went on to the end, at about 400 new leases a second.
In seconds 100 to 140, 32% of the answers were no-bids for want of a permit, the brokers took 7.5 cores in place of 1.5, and the bidders' links 31 in place of 7.5. The books held, with 3,246,667 wins charged once. One bid of 59 M reached its generator late, after 122 ms of 100, and is untraced too.

The logs showed the trigger. A bidder had warmed up on a median of 4,807 made-up bids in the first run, and on **75** in this one. The rehearsal stops once the process is 8.5 s old and its campaigns are loaded. So on a starved machine it had only ever lasted because loading was slow, and [loading on all processors](starting-with-many-campaigns.md) took that away.
We first suspected the new rule for shedding, and the new check on pages of listings. One bidder that shared one processor with a spinning process, and believed that it had eight, showed the same thing without a fleet:

| Build | Rehearsed bids | A ledger node, a broker and the bidder were ready after |
|---|---|---|
| 7e607506 | 4,524 | 29.2 s |
| 793de65c | 128 | 19.8 s |
| With a least number of 5,000 | 5,018 | 27.9 s |

So on a starved machine, nearly all of the quicker start was a warm-up that had been skipped. We could have gone back to loading on one thread, but then the warm-up would again have lasted by luck. The least number says what we mean. It is what the first run happened to have, and we tried no other.
It removes this trigger only. [The storm sustains itself](lease-storm.md), whatever starts it.

## The third run, on 8e200c4c

The question: is a least number of rehearsed bids enough to keep the fleet out of that storm? Nothing else changed, but the hosts. It was: the brokers opened 49 leases in the whole load, no request lacked a permit, and **the audit passed,** with no late bid in 99 M and 5,453,885 wins charged once.

| | The start: 600 bidders at once | Serving 1.2 M requests a second | Saving a win |
|---|---|---|---|
| It took | 149 s, with 2,056 leases | 92.0 cores, or **77 µs a request**: bidders 88.2, ledger 2.4, brokers 1.4 | 528 ms for the slowest 1% |
| The limit, as above | About 5 s | 20 µs | About 200 ms |
| Half; 90%; the last | 85 s; 111 s; 149 s | A typical request took 7.4 ms. The slowest 1% took 23 ms on the median machine, and 1.0 s on the machine at 90% and on the last | Not measured by machine |
| Computing; in the kernel | 87%; 10% | 31%; 28% | 11%; 5% |
| Waiting for the disk; withheld; idle | 0%; 1%; 2% | 6%; 11%; 24% | 0%; 6%; 77% |
| Why the last were last | Slow processors: the last three lost only 1% to 9% to their hosts | Seven machines missed over half of their answers. Six lost 12% to 38% to their hosts. The seventh lost 7%, and was the second slowest to start | |

**At full size a request is no cheaper than it was.** On other hosts, a gain of the 7% that `bench` shows could not be seen. Its 73.5 µs in the bidder were 44.6 on the request thread, 7.3 on links, 8.2 in the compilers, 6.2 for pages of wins, which had been 7.2, and 4.1 for our reading of the metrics.
The bidders shed 0.07% where they had shed 0.26%, and 21% of answers were missed where 24% had been, again mostly in starved generators.

### What stands in the way

- A bidder at 2,000 requests a second gets about 20 in a turn. Its thread spends 43% of its time in the kernel, and we suppose that it finds its caches cold, since twenty bidders share them. The same code takes about 30 µs at 25,000 a second. Fewer, busier bidders would gain more than any change that we made.
- Links and compilers take 15 µs a request. They hardly grow with the load, and nobody has profiled the links' thread at this size.
- A start is still about 33 CPU-seconds, most of it to compile the same code in each process.
- The generators share the bidders' machines, and no balancer follows [the weights](weights.md), so this layout can't show whether they cut the tail.

The three runs took 167 vCPU-hours.

## The fourth run

The question: with [the storm's loops broken](lease-storm.md), do 600 real bidders open one lease each, and keep it through 1.2, 1.8 and 2.4 M requests a second? The played bidders of one machine churned in one run of three, and the last change to that rule came after those runs. The plan and the layout are the same, on other hosts.

It ran on 86058857. **No storm came, though the bidders still open too many leases:** 1,877 as they started, and 288 more in the whole load. Only 34 requests of 251 M lacked a permit, with hosts that withheld up to 53% of a machine.

| | The start: 600 bidders at once | Serving 1.2 M requests a second | Saving a win |
|---|---|---|---|
| It took | 157 s | 82.5 cores, or **69 µs a request**: bidders 79.0, ledger 2.1, brokers 1.3 | 502 ms for the slowest 1% |
| The limit, as above | About 5 s | 20 µs | About 200 ms |
| Half; 90%; the last | 80 s; 98 s; 157 s | A typical request took 6.5 ms. The slowest 1% took 15 ms on the median machine, 78 ms on the machine at 90% and 1.0 s on the last | Not measured by machine |
| Computing; in the kernel | 82%; 10% | 28%; 26% | 9%; 5% |
| Waiting for the disk; withheld; idle | 0%; 7%; 1% | 6%; 8%; 31% | 0%; 10%; 75% |
| Why the last were last | The last lost 44% to its host | The last four lost 17% to 53% | |

A bidder's 66 µs were 42.6 on the request thread, 7.2 in the compilers, 6.1 on links, 5.2 for pages of wins and 2.8 for our reading of the metrics. That is a tenth less than in the third run, but only the last part is known to be our gain, since hosts differ by more. The generators missed 9% of answers, 22% at 1.8 M and about 70% at 2.4 M, where they starved.

All 5,786,333 wins were charged once, and no budget was passed. **The audit failed on one late bid in 105 M,** which took 83.3 ms of 80, in second 86, when the hosts withheld most. Three of the four runs have had one.
A bid is sent by 50 ms or not at all, so this one spent over 33 ms after the kernel's last check. We take that for a virtual processor that stopped inside the send, which [nothing in a guest can prevent](limits-of-a-deadline.md), but no capture shows it. The run took 52 vCPU-hours.

[The fifth run](every-feature-at-full-size.md#where-the-time-goes) stands beside those with every feature.
