# The failover, many bidders and too many wins, on separate machines

## The problem

The job's headline is a lost region at 1.2 M requests a second, and it had been shown only with generators on the bidders' own machines. Earlier full-size runs were
also made by hand, so none could be repeated. `lab/fleet` now runs one from a plan. docs/benchmarks.md has the figures, and this is what the runs taught.

## Where to put the generators

| Layout | What it showed | Used for |
|---|---|---|
| Four generator machines to one bidder thread | The limit of our network is for each machine, not each pair: its tunnel process saturates at about 55,000 requests a second. A thread that carries 45,000 on loopback carries about 33,000, as each send costs more | Sizing the rest |
| One 3-vCPU generator for each bidder | After the move the generators had 0.3–1.3 vCPUs idle. The two busiest had 10–25% of their answers late, and most others under 1% | The first failover |
| Two for each bidder | They had room, but these hosts withheld 11 vCPUs, and the bidders were the limit | The second failover |
| On the bidder's machine | No tunnel in the requests' path, and no late bid | Many bidders, and wins |

One more failover is void. Each generator kept 2,000 notice connections to each bidder, so twice the generators reached the limit of 20,000 open files. It did show that a bidder at
that limit wastes most of a core, which we have not traced. It also had a bid 27 s after its request's first packet. That is the sum of seven TCP retransmissions, so we take it
that the full accept queue dropped the request, which no bidder can see.

## Telling the bidder from the network

The audit counted 84,036 and 567,147 late bids. To tell whose they were, the bidders' machines capture one connection in 16 and time each answer from packet in to packet out.
Our first version paired each answer with the connection's last unanswered request, and reported a bid after 788 ms. A repeated packet was enough for that. Paired by
sequence number, the slowest bid of the second run took 58.5 ms. That is a sample, so it makes the network the likely cause and does not prove it.

## Why it shed

We expected the old 8 ms rule to have been the whole cause, and that shedding only a queue that lasts would end it. The first run shed 4.9% with its threads only 65% busy. One such thread
had waited 21 s for a processor against 101 s of running, behind the tunnel's processes, which have a higher priority. For the second run we gave the bidders the same priority. It shed 19%, but on
slower hosts, so it says nothing about the priority.

The plain reading is that "60% busy" is the wrong measure. A thread that naps and batches is less than proportionally busy, and these reached 75–80% at most while they shed. Size the survivors
by their capacity in requests a second, found on the same hosts, and not by their processor time.

In the second run the healed region passed over a funded campaign for 0.31 s, two seconds after the heal. The limit is 0.25 s, and we have not traced it.

## 1,000 bidders do not settle

594 bidders started over about half a minute, and no request lacked a permit while we measured. 600 that started within seconds took about two minutes to settle, with the brokers at 9 cores in place of 2.5. 1,000 were started within seconds, on the same eight brokers, with no load. Two minutes later the brokers held
1,046 leases for them, their threads were about half to fully busy, and most machines in one region had bidders without a fresh permit. We stopped there.
`bench-fleet` had failed in the same way at 600 and 1,000 on one machine, where we had suspected the harness. So it is the product, and probably the loop in
[large-fleet.md](large-fleet.md): a slow broker loses a bidder, whose new lease costs 40,000 reports and slows the next. The next step is a lease that opens without a report for every campaign, or more brokers.

## Too many wins

350,000 wins a second used to stop the ledger within 20 s. Now they are all committed, and at 700,000 the ledger commits 400,000 while bidders bid on about 55%. Nothing was spooled.

On one machine it can still collapse. With five interpreted ledger nodes on one slow vCPU, leases alone nearly filled it, permits ran out, and the generator's retries of millions of 503s saturated the bidders.
Flow control bounds the notices and not the leases, so it can't help once the ledger can't carry those.

## A fault run that failed for the test's own reason

`FreezeFaultsTest` once timed a cut at 3.2 s. A new leader had stood after 0.6 s, yet the cut was acknowledged only 0.35 s after the old one woke, so it had gone to the frozen node. The test picks a node that answers a ping,
and `kill -STOP` returns before a process has stopped: in a trial on a busy processor, 54 of 150 servers answered after it. The test now waits until every thread has stopped. No limit changed, and a second reader checked the record and the change.

## The same runs on the new loop

These are single runs of d0b02d8f, on machines in four sites with real round trips between them.

### Getting a million requests a second out of the generators

| Tried | What happened |
|---|---|
| 2-vCPU machines | Too small: the tunnel and the program compete for the same two processors |
| 256 connections to a bidder | A pair stopped at about 24,000 requests a second with processors idle. A connection carries one request at a time, and a light turn takes 10 ms, so the connections were the limit |
| 1,024 connections, 4-vCPU machines | 1.013 M a second from 36 pairs, which is the run below. We did not reach 1.2 M |

The second row matters to users too: napping saves wake-ups, and an exchange pays for it in connections.

### A control for lateness

Last time we could only guess that the network made bids late. This time the floor server, which does nothing, ran on the same machines under the same plan.

| | Bidder | Floor |
|---|---|---|
| Late at the generators after the loss, worst 10 s | 3.7% | 3.2–5.7% |
| Late in the first, cold 10 s | 15% | 10% |

Inside the bidders' machines the slowest captured bid took 57.6 ms. So the lateness is most likely the network's. The audit still failed, rightly: 109,071 of 51.7 M bids reached a generator late.

It also timed one of four cuts at 2.3 s from its sending. That includes opening a connection across sites, but we lost the run's events before tracing it, so it stands as a known failure.
The survivors shed at most 0.042%, where they had shed 4.9% and 19%. All 2,802,639 wins were charged exactly, and the lost region's money was back after 321 s.

### Many bidders

592 bidders settled in 53 s, where 600 had taken two minutes, with 2.2 leases each. The goal was 10 s and 1.1.

### A wrong guess about the tail

An edit of every campaign takes the p99 to 89–112 ms. We suspected the collector's pauses, and ZGC was no better.

### The promise check on a fresh seed

Seed 771930214 failed `spools` on 8 processors. That scenario runs the ledger uncompiled under a flood of wins. Followers took a slow leader for a lost one about every 7 s, so only 156,630 of the 200,000 bids that the
scenario needs came in its 40 s, and it stopped. 49 wins that had only ever got a 503 were not on record at that point, and were probably still spooled. We did not rerun it or change it. The likely fix is in
the product: votes and heartbeats should not wait behind notices.

On d4e7d079 seed 121320827 failed there in the same way, with 161,550 bids. That run also read one more win from some replicas than from two others. Spools were probably still draining as it read, but we did not prove that.

### An election of 8 s, not explained

`RegionFaultsTest.regionsPartitionedBriefly` failed once on d4e7d079, on a 32-core machine that ran the other fault tests too. The money promises held, and no region bid for up to 3.7 s.

| Seconds | What the logs show |
|---|---|
| 0.0 | us-west, which leads, is cut off for 4 s. us-east leads from 1.2, and us-west steps down at 3.2 |
| 8.3 | us-east, with two replicas, is cut off |
| 12.3 | The brokers' permits run out |
| 16.3 | us-west leads, in the very next term |

One new term means that no vote was split, so the time went before or in the pre-vote. `LeaderWatch` never stood in: it leaves a leader of under 10 s alone, and Ratis's own time-out comes first.
All three survivors had to vote, so one stalled disk would explain it. So would the deposed leader, if it had the longest log and did not stand. Ratis's elections are not logged at our level, so we could not tell. The next step is to log them and repeat these two partitions.
