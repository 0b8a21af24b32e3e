# The whole job, with every feature

## The questions

Every run at full size so far had plain requests over HTTP, and [three of four](where-the-time-goes.md) had a late bid that nobody traced. One machine can't hold 600 bidders, so these need separate machines:

1. Where does the time go at 1.2 M requests a second on 600 bidders with HTTPS and every feature on, one campaign on 30% of the traffic, and four very busy users? What gives first at 1.5 and 2 times that?
2. When did each late bid leave its machine?
3. Do cuts hold in 2 s through several snapshots, a midnight, and hundreds of bidders that race for a last $40?

`lab/fleet/every-feature.json` is the smallest layout that we expect to carry it. The plain job filled over half of 30 machines, and this one should cost two thirds more, so it has 40 machines of 8 vCPUs, each with 15 bidders and their generator, and 13 of 4 vCPUs for the ledger, the brokers and the profiles nodes.

4. Does a lost region cost under a tenth of the bids if the others' bidders were 60% busy, as the job says? In today's run of `failover.json` a bidder of three threads carried 81,000 requests a second. So `failover-at-60.json` has 8, 7, 4 and 6 bidders, which are 62, 58, 62 and 55% busy. That was set before the run, no host is chosen or dropped, and it is run once.

Its runs are in [their own entry](lost-region-at-60.md).

## The runs

Each was made once, on shared AMD EPYC guests in four sites 70 to 150 ms apart. The machines' tunnels have a round trip of 2 to 3 ms even within a site.

| Run | Commit | Plan | vCPU-hours |
|---|---|---|---|
| A | 01d7036f | Every feature, with gzip and three threads to a generator | 98 |
| B | 4bce2fdb | `main-job.json`, of plain requests | 45 |
| C | dfc1e5e4 | Every feature, without gzip and with four threads | 102 |

**Our mistakes.** In A the generators could not compress and encrypt 30,000 requests a second, so only 985,000 were sent, and late. We had also given its start too little time, so its midnight fell in second 5, at an eighth of the load. C mends both, but its hosts withheld three times as much. Its auditor ran out of memory, and judged the same summaries again with a heap of 11 GB.

## Where the time goes

These are of seconds 100 to 150 in A, 100 to 140 in B and 80 to 110 in C. [The fourth plain run](where-the-time-goes.md#the-fourth-run) is B's "before".

| | Plain, before | B: plain | A: every feature | C: every feature |
|---|---|---|---|---|
| Answered a second | 1.2 M | 1.2 M | 0.99 M | 1.13 M |
| Cores: bidders; ledger; brokers; profiles | 79.0; 2.1; 1.3 | 72.7; 2.1; 1.5 | 157.5; 3.2; 0.9; 2.8 | 146.0; 2.4; 1.4; 3.7 |
| **µs a request** | 69 | **64** | **167** | **135** |
| The limit | 20 | 20 | About 28 | About 23 |
| Of those µs: the request thread; compilers; links; pages of wins | 42.6; 7.2; 6.1; 5.2 | 43.7; 3.7; 4.7; 4.6 | 111; 12; 10; 5 | 94; 10; 9; 3 |
| Packet in to packet out, ms: typical; slowest 1% | | 5.8; 11.7 | 7.3; 19 | 7.3; 30 |
| The p99 from when a request was due, ms: median machine; last | 15; 1,000 | 11; 807 | 1,016; 1,045 | 57 at the median |
| Late or not sent, from when they were due | 9% | 3.5% | 77% | 25% |
| The bidders' machines: computing; kernel; disk; withheld; idle, % | 28; 26; 6; 8; 31 | 26; 28; 6; 3; 37 | 52; 26; 2; 3; 17 | 41; 26; 2; 10; 22 |
| A request thread waited for a processor, % of the time | | 4 | 23 | 24 |
| Ready after, s: half; 90%; the last | 80; 98; 157 | 83; 107; 121 | 83; 110; 187 | 85; 104; 139 |
| Leases for each bidder: at the start; 40 s into the load | 3.1 at the start | 1.0; 2.2 | | 1.0; 3.1 |

The limits with features are estimates. They add 3 µs to the plain one for TLS, a look-up and a model, and 5 more for gzip, from the [bounds](request-bounds.md). B and C include a packet capture, which costs the bidders about 1 µs.
The last machines were those whose hosts withheld most, which was 7 to 26% in B.

**B is 7% cheaper than before, which is within what hosts differ by.** Its gain is in the compilers and links, and [mostly passes after five minutes](small-bidders.md). The request thread is unchanged. The start is no quicker, and its tail is shorter only as no host was very slow.
Each bidder now opens one lease as it starts, but changes broker once in the first two seconds of load, when its cold code fills the machine. So that fault has moved, and is not gone.

**With every feature a request costs over twice as much, and nothing stands out.** We profiled one such bidder at 2,000 requests a second, with gzip. Its request thread took 88 µs: 25 in the kernel's sends, receives and naps and the deadline's guard, 15 in the loop and the look-ups, 13 in matching, 10 in TLS, 9 in gunzip and 8 in JSON. No Java method had 1% of it. Matching took 17 times its bound. We take that for caches that are cold after each nap, and changed nothing there.

## What gives first

| At | Plain | Every feature |
|---|---|---|
| 1.2 M | Generators on slow hosts | **Profiles.** 14% of requests in A, and 25% in C, got no bid for want of one |
| 1.8 M | Nearly all were answered, at 55 µs. 18% were late from when they were due, though the p99 inside the machines stayed at 12 ms | The generators, and in C the storm below |
| 2.4 M | The generators missed 42%. The bidders shed 0.01%, and the ledger took 3 cores | The same |

A request waits 3 ms for a profile, and these tunnels take 2 or 3 when idle, so this network can't show what a real one would. But two things are ours.

- In A the share rose with a region's size, from 7% with 105 bidders to 23% with 195. In C, request threads gave up their own lines 12,839 times, as an answer took over 100 ms. In A all of a region's went together about every 10 s, which is how often its profiles node collects garbage.
- That node made 400 MB of garbage a second. We suspect the four busy users, whose large profiles would be in two of every five answers. Each bidder rations those for itself, and nothing rations them for a region. That is not tested.

## The late bids

**None of 476 M bids was late in the five runs,** these three and the two of a lost region, and no packet was dropped from a capture. Five were undecided, since their generators stalled. The packets show that each left in time, and that the generator had held the request for 63 to 109 ms before writing it.
So the one bid in 100 M of earlier runs did not come again, and is still not explained. [One starved machine](tracing-late-bids.md) showed two other ways to be late, which are fixed.

## Cuts, and midnight

All 48 cuts held, in 0.4 s at worst in A and 1.3 s in C. They were spread over 150 s, in which the ledger's processor time shows three or four snapshots. In C, six campaigns were cut to $40 within 10 s of midnight, so 600 bidders raced for that on the new day. No budget was passed in either run, and every win was charged once.

**But midnight at full load [stopped the fleet's bidding](bug-midnight-starts-a-lease-storm.md),** which no smaller run had shown.
