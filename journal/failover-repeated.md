# The failover at full size, repeated

## The question

On 3ed93135, losing the leader's region at 1.2 M requests a second failed its audit. [Lanes](lanes.md) and the [time limits](time-limits.md) removed the causes that one machine could show.
But the 33 s without money never appeared on one machine, which can't make that load beside its servers. So only separate machines can answer this:

1. With the same plan, does the audit pass, with no gap over 0.25 s, no cut refused or over 2 s, and under 1% declined as `wins_behind` in every second?
2. Are bidders that start together ready in 10 s? A start takes 13 CPU-seconds, so even one broker's 75 need about 100 processors for that.

The first needs 27 machines with 180 processors, as before. The second is tried on the same machines, with one broker's share of the fleet.

## The rehearsal

`fleet rehearse` runs the plan's own steps in network namespaces. This kernel has no `netem`, so a router in Python delays the packets. We preferred that to the local cluster's relay, which would have tested none of the scripts, and hides TCP's own behaviour.

The first rehearsal showed that 41 cuts' processes, started together, starve the nodes beside them: the ledger lost its leader, and 17 cuts were never made. They now start a second apart.
The second, at 2,400 requests a second on four processors, passed its audit with a gap of 0.16 s. Two cuts got a 503 from one node while the processors were full, and the slowest was answered after 2.09 s. Neither happened on separate machines.
It also showed that a thread which ended while it was read cost the sampler a node's whole reading.

## The first run

[Benchmarks](figures-at-0.4.0-beta.1.md#losing-a-region) has both runs' figures. The hosts were slower than before: the plan's twelve surviving bidders carried 1.08 M requests a second, where they had carried 1.38 M. So we added five machines, and dropped one that carried no step at all. Rates, cuts, seed and audit were unchanged.

A new leader had taken office 0.9 s after the cut. The 33 s without money, the refused cuts and `wins_behind` were all gone. Two rules failed.

**A gap of 0.68 s, eight seconds after the heal.** The healed region's bidders first leased from far brokers, and then moved home. The metrics show one home broker with three newcomers in two seconds, and almost no bytes from the ledger in the second of them, while commits took 0.57 s. A bidder moved just then, and its money came afterwards.
The broker had called its lease filled by a guess: the number of reports over the size of a renewal. But a slow renewal is repeated, which counted as another, and the window shrinks. On virtual time, a ledger that slows during the move left 20,249 of 40,000 campaigns with money.
Now the broker marks the reports that wait, and a lease is filled once the ledger has answered them all, for every newcomer, since they share the pools. This may also be the untraced gap of 0.3 to 0.5 s in [earlier runs](failover-at-full-size.md).
Our first test passed on the old code, as its broker still had reserves from before. It had to lose its own lease too, as in the run.

**A fall of 12.3% in us-west, as the requests moved.** They were shed for overload. Two of its six bidders were shedding before the loss, with nearly 3 vCPUs withheld from each.

## The second question

The first run failed on a gap, whose cause a test now shows, and on a fall in us-west, which we had loaded to 97% of its measured capacity where the plan had 87%.
Does the audit pass with that cause fixed, and the plan's 87%? The rule is set beforehand: after the capacity run, each region drops the machines whose hosts withheld most, as long as its peak stays within 87% of the rest.

## The second run

**The audit failed again, on the fall alone.** The longest gap was 0.23 s, which is close to the limit, and we did not find out where it was.

eu-west passed over 12.6% more in seconds 133 to 138. One of its four bidders shed 221,000 requests in them, and the other three 359 together. That one's host withheld 3 vCPUs, where it had withheld under 0.1 before the loss and 0.5 in the capacity run.
So choosing hosts beforehand does not work, as [we had seen before](full-size-runs.md#the-tail-is-mostly-the-hosts). Each generator is tied to one bidder, so nothing moves requests away from a starved one.

We did not run it a third time, as we had nothing to mend, and a pass would have been luck. But the move itself is not far from the limit either: in its first 5 s the three regions shed 8.3, 8.3 and 3.5%, also on quiet hosts.
A pass needs hosts that are not shared, or cheaper requests and new connections.

The two runs took 83 and 67 core-hours, with their capacity runs and the starts below.

## Bidders that start together

The 5 s of a broker's thread for 75 bidders were measured in a local cluster, which on four processors turns the optimising compiler off. And there the played bidders fill the processors, so that figure could not say what limits a real start.

With 72 real bidders on one broker, four to each 8-vCPU machine, each opened one lease, where 592 had opened 2.2 each. The time followed each host's speed:

| A machine, in two starts | CPU-seconds of one bidder | Its four were ready after, s |
|---|---|---|
| A quick one | 11.7, 10.3 | 7.5, 7.3 |
| The median | 14.5, 12.6 | 9.1, 9.0 |
| The second slowest | 20.1, 17.5 | 12.3, 11.6 |
| The slowest, which later carried no load | 26.3, 24.2 | 15.9, 17.6 |

So the limit is now the bidder's own start, of which two fifths is compiling. The next step is the [ahead-of-time cache](bidder-start-up.md). We did not start all 600, which would take 1,200 processors to add only the ledger's part.

A profile showed bidders without any load sending many reports. A crowd got standing money for the fleet's old size, and handed most of it back once it was counted. A broker now waits up to 3 s for the count if it alone has over twice as many.
In one pair of runs of `bench-fleet` with 150 bidders and the optimising compiler, the brokers' threads took 8.9 s in place of 10.8, and all were ready after 19.8 s in place of 21.1. That is within this machine's noise.
