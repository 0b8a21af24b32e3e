# What a small bidder pays whatever its load

## The problem

[At full size](where-the-time-goes.md#the-fourth-run) a request costs 69 µs, of which 21 are a bidder's compilers, links, pages of wins and metrics. The aim was 40. **It was missed: a small bidder gains about a tenth in its second and third minute, and 3% or less after its fifth.**

We ran four to six bidders side by side on 4 vCPUs of a busy AMD EPYC, each with 40,000 campaigns, 96 connections, 1,550 to 2,340 requests a second and its metrics read each second. That gave the fleet's shape. `lab/measure/steady --rate 2000 --scrape` does much the same.

| Seconds 90 to 120, at 1,994 a second | µs a request | Times on a processor, a second | What the profile shows |
|---|---|---|---|
| The request thread | 42.8 | 202 | 43% is the kernel. Under 3% is code that is not yet optimised |
| Links | 8.3 | 33 | Flat. 46% is in interpreted or profiling code |
| Pages of wins | 7.9 | 241 | 58% is the sync, which waits for the disk three times |
| The compilers | 6.9 | 16 | Three optimising compilations a second, at 3.5 ms each |
| Metrics | 3.6 | 9 | A third is interpreted |
| G1's refinement, readiness, the keeper and the rest | 2.5 | 45 | Wake-ups that find nothing to do |

We had suspected a loop of deoptimisations. There is none: the log has ten in those 30 s, beside 93 optimising compilations. Links, wins and metrics run 1 to 50 times a second, so their methods reach the 5,000 calls that the optimising compiler waits for one after another, over many minutes. Until then they run in profiling form.

## The options for the compilers

These are millicores of all threads but the request thread, from one run of six bidders, whose loads differed. A bidder at 2,330 requests a second has about 2 more than one at 1,940.

| | Requests a second | CPU-seconds to start | Seconds 0 to 30 | 60 to 90 | The links alone then |
|---|---|---|---|---|---|
| Before | 2,330 | 23.5 | 141 | 63 | 19.3 |
| **Thresholds at a tenth, for those packages** | 1,940 | 26.4 | 160 | 47 | 11.1 |
| At a fiftieth | 1,940 | 27.5 | 166 | 50 | 10.5 |
| A tenth, and no optimising compiler for Netty, Prometheus, streams and executors | 1,550 | 23.5 | 130 | 46 | 13.9 |
| The same at a fiftieth | 1,940 | 29.6 | 137 | 44 | 13.9 |
| And none for messages, notices and the spool | 2,330 | 27.8 | 108 | 47 | 15.3 |

Keeping code from the optimising compiler does as well in these minutes, with less compiling. We did not choose it, since the links would stay a quarter dearer for as long as the process lives, and a bidder lives for days.
In later runs, adding all of `java.util` or a stronger `Tier4LoadFeedback` gained nothing, and leaving out the wallet and messages lost a third of the gain.

## Each change's own gain

| Change | Without | With |
|---|---|---|
| Lower thresholds: those millicores in seconds 90 to 120, at equal loads, in two more runs | 54.5, 60.3 | 38.8, 42.9 |
| The thread that syncs keeps the time for the copies, in place of a timer's thread: the pages' millicores, in three windows at each of two loads | 14.2, 13.3, 13.3; 15.3, 15.2, 14.5 | 13.5, 12.9, 12.5; 14.5, 14.0, 13.3 |
| The status report scrapes five metrics, and not every gauge | The gauges were 2.7% of the links' profile | Too small to time |

**The lower thresholds mostly move work, and save little.** One run of `steady`, with and without them, shows that. Each cell is the µs a request of all threads but the request thread.

| From second | 0 | 25 | 50 | 100 | 150 | 200 | 250 | 300 | 350 |
|---|---|---|---|---|---|---|---|---|---|
| Without | 55 | 36 | 32 | 30 | 27 | 24 | 21 | 24 | 21 |
| With | 64 | 33 | 28 | 22 | 20 | 21 | 19 | 21 | 21 |

That saves about 2 CPU-seconds in six minutes, and the links and metrics were still 1.5 µs cheaper at the end. But a start takes about 3 CPU-seconds more, of 25 to 29. So they help a bidder's first minutes of serving, which is when the full-size figure is taken, and cost a fleet that starts at once up to a tenth of its time. Deleting the bidder's `compile_sooner` in `bin/tamberlane` undoes both.

In that run the request thread took 1.3 µs more with them, which three other runs at equal loads did not show. In `duel` at 24,000 a second it took 1.011 and 1.001 times as long, beside a control's 0.999, and the other threads 7.9 µs in place of 9.5 and 10.1.

The generator of the build with them also counted 3,188 late answers of 858,205, and the other none. Two runs of 30 s, one in each order, had 2,660 and 713 without them, and 1,348 and 2,593 with them. The build named first had more each time. So we blame cold generators that share four processors with everything else, but we did not trace it, and these runs say nothing about latency.

## What stands in the way

- **The request thread alone takes 39 to 47 µs,** which is the whole aim. The same code takes 28 in a busy bidder. It wakes 100 times a second for requests, and at once for each win.
- **A win's write and sync take about 260 µs,** or 6 µs a request. Only a sync that serves several wins is cheaper, and [that lengthens the gap](first-write.md#one-thread-writes-and-syncs).
- **The links take 5 µs when compiled,** in 32 wake-ups a second at 300 µs each, with a flat profile. Fewer would take time from permits or add it to wins.
- **Metrics take 2.5 to 3.5 µs** only because we read them each second.
- Four other threads take 0.2 to 0.5 µs each. We left G1's refinement on, since without it that work would fall into the pauses.

These are 15 µs or more at 2,000 requests a second, and would be a fifth of that at 10,000. So the way to 40 µs is fewer, busier bidders.
