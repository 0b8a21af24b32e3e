# The targets of 0.4.0

This lists what we set out to reach after 76440c80, and what came of it. [Benchmarks](../docs/benchmarks.md) has each figure's method, and says which were taken on a beta. Three figures in a cell are three runs.

## Speed

| Target | Result | Why |
|---|---|---|
| One core with all features: 5 times 76440c80, over HTTP and HTTPS | **Missed:** 3.1 and 2.4 times | The features now cost a fifth. Five times would be more than the plain rate, of which [the kernel takes 43%](request-thread-limits.md#what-stands-in-the-way) |
| The same, as 70% of the plain rate | Met by the medians: 84% and 75%. One run had 66% | |
| `priced` at 90% of `bench`, and `full` at 60%, with a p99 of 15 ms | Met: 115 to 121%, and 71 to 81%, within 12.7 ms. **On a busy host, `full` had 17 and 189 ms** | |
| `bench` at 1.35 times, also over HTTPS, with no higher p99 | **Missed:** 1.00 and 0.97, with a p99 0.4 ms higher on a quiet host, and often far higher on a busy one | Over half of our own code's time [would have to go](request-thread-limits.md#what-stands-in-the-way), and its dearest method is 2% |
| Writing and syncing wins in 2 µs a request | **Missed:** 5.2, 5.5, 5.1, from 6.6 | [The sync alone](first-write.md) is 2.8 µs, and sharing one would lengthen the gap of a crash |
| 0.5 cores for the ledger and brokers | **Missed:** 0.95 on a beta, and 0.79 at half the rate | [Wake-ups in Ratis, and the compilers](ledger-wake-ups.md#what-is-left) |
| Protobuf at 0.8 of JSON | **Missed:** 0.98, 0.95, 0.94 | Reading JSON is a fifth of a request, so even free reading would give 0.85 |
| A p99 of 5 ms through an edit of every campaign | **Missed:** 168, 295, 229 ms, where 76440c80 has 169, 110, 210 | The ledger [takes the processors](tail-through-edits.md) that it shares with the bidder, and a quiet second's p99 is over 5 ms already |
| Crowds: 95% of a central counter | Met on real processes: 99.9%. **Missed** with 48 simulated bidders: 87.9% | More money [takes 0.6 s to come](sudden-crowds.md#what-stands-in-the-way) |
| The three jobs on delivery at the end of a day | Met | |
| The first version, timed against the last | 2.4 times as many answers per CPU-second, with a p50 of 6.1 ms against 0.4 | |
| The same decisions as 76440c80 on a million requests | Met: none differed, by `lab/measure/decisions --seed 47110` with the public samples | |
| No late bid in 2,000 freezes | Met: none of 481,499, by [the probe](late-bids-probe.c). The slowest took 8.5 ms of 10 | |
| Every route, command and console page timed on 400,000 campaigns with 92 days of history | **Not reached** | |
| Clicks and macros under 2% more CPU; fees under 1% | **Missed** on a beta: up to 2.5%, 3.4% and 2.9% | [Two more signatures, and 8% more in the ledger](cost-of-revision-2.md) |
| 20,000 additions to an audience a second | Met by calls. **Missed** by pixels, by 1 to 3% | |

## Losing a region

| Target | Result | Why |
|---|---|---|
| A surge on new connections loses 5% in its second second, and 0.5% from the fifth | **Missed:** 34, 18, 14%, and 1.2, 0.4, 1.1% | With the handshakes, [that second is over full](overload-slope.md#what-stands-in-the-way-now) |
| A bidder on a slow host sheds under 5% within 10 s | Met in second 5, with up to 10% in single later seconds | |
| Served in full within 1 s of a burst | Met | |
| Bids never under 40%, up to three times capacity | Met over HTTPS: 61% at the least | |
| 75% at 1.3 times capacity | **Missed:** 69, 82, 61% | A refusal costs about half of an answer |
| 50% at 1.6 times, with all answered in time | Bids met: 65 to 77%. **Missed, and worse than 76440c80:** 20 to 45% were held back or late | The rule keeps time for bids, and so holds clients back once refusals would need more than the rest |
| A broker of 600 bidders dies: under 100 more leases, and 0.5% without a permit | **Missed:** 246 to 3,276 more, and 44, 0.0, 0.1% | [Bidders still move](lease-storm.md) while every broker is starved |
| Spools drain in 30 s | Met: 8 to 19 s | |
| The permits that lapsed 17 s after a cut | **Not traced.** It did not happen again | |
| `failover.json` passes its audit on separate machines | **Missed:** bids fell by 21 to 33%. No bid was late, and the books were exact | The surviving bidders [lacked processors](failover-and-power-loss.md) |
| Every acknowledged win outlasts a real loss of power | Met: all 2,977,197. The 10 s without a leader afterwards are not traced | |
| The promised time limits | Met for those behind CI's excuses. **Missed** for the others, which are in the [known issues](../docs/known-issues.md#the-ledger-and-its-elections) | |

## Ten times the size

| Target | Result | Why |
|---|---|---|
| An empty ledger node copies 100 MB a second, and is ready in 60 s with 5 GB | Met: 164 to 184 MB, and 6 to 7 s, with the ledger idle | |
| With 400,000 campaigns, a bidder is ready in 15 s | **Missed:** 17.5, 17.7, 15.2 s | [Its rows, its compilers and its feed's pages](starting-with-many-campaigns.md#what-stands-in-the-way) |
| A broker in 15 s | Met beside the leader: 7 to 8 s. **Missed** 150 ms away: 19 to 20 s | Its listings come a page a round trip |
| The whole fleet in 45 s | Met by three nodes: 26 to 30 s. **Missed** by seven on the same 8 vCPUs: 51.5 s, in one run | They share the processors |
| No leader lost while a broker returns | **Missed:** one, where there were three | [The collector paused it](stalls-of-a-large-ledger.md) during a snapshot |
| Under 1% of answers late through midnight | Met in one run with no fault: 0.00% | |
| A bidder's start with 40,000 campaigns in 5 s | **Missed, and slower than before:** 13 to 14 s | It warms up for longer, as a cold bidder answers late |
| The ledger's share of 12 M requests a second, on 12 cores | Met to within 0.4% of the rate, on 8.2 to 10.3 cores | |
| Each operator's task costs under 0.1% of bids, and no win | Met for [draining, leaders, certificates and brokers](soak-of-0.4.0.md), at 600 requests a second. A roll met it [with two bidders to a region](moving-the-leaders.md), at 470 | |
| Containers | The node's life is tested without an engine. **The image has never been built** | |

## The tests and the manual

| Target | Result | Why |
|---|---|---|
| CI in 20 minutes | **Missed:** about 31 | The timed jobs alone [reserve 25 minutes](scheduling-tests.md#planning-by-recorded-times) of 32 processors |
| `bin/check --quick` in three minutes on four cores | **Missed:** over seven | The lint and the build take nearly four |
| No excuse left in CI; the real spool in the simulator, with its mutants; one path for writes; tagged fields | Met | |
| The bugs' scripts on one rig | **Not reached.** They are in folders, and one command runs them | |
| A README of under 900 words | Met | |
| A manual of 40,000 words | **Missed:** about 61,000, from 89,000 | A deeper cut lost reasons and limits, and 89 passages had to be put back |
| A newcomer's trial, and ten pages checked | Done. [Both](newcomers-trial.md) found gaps, which [are mended](ten-pages-checked.md) | |

## The proof of the release

| Target | Result |
|---|---|
| The promises, with every feature at once | [21 runs](promise-check-of-0.4.0.md) found two bugs, which are fixed. Seven of them came after those fixes, and found none. Two later fixes, of [clock reports](bug-second-outage-leaves-time-behind.md) and [erasures](bug-erasure-dated-before-an-outage.md), were not in them |
| A soak of 40 minutes | [The audit held every rule.](soak-of-0.4.0.md#the-second-run) **A profiles node's memory did not level off,** and its fix has run for only seven minutes. All else did |
| Old bugs stay fixed | 342 of the project's scripts ran beside those of CI, and found [two](fault-scripts-of-0.4.0.md) [bugs](operators-scripts-of-0.4.0.md), which are fixed, and one that is open. They ran on e23659a7, and not again after the last fixes |
| 100,000 fresh seeds | **Missed:** [84,000](seeds-of-0.4.0.md), of which 60,000 were on the final code. One failure is fixed, and three are open: two leave the ledger's time seconds behind, and one slows a starved ledger |
| A fleet of 76440c80 upgrades while it bids, and formats 1 to 9 open | [Met](upgrade-to-0.4.0.md) |
| `demo` from a fresh clone, and from the archive | Met |
