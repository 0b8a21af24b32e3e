# A storm of new leases sustained itself

## What happened

In [the second full-size run](where-the-time-goes.md), 600 bidders met the load with cold code and began to change brokers. No node had failed, and the ledger kept its leader. The changes never ended.
These are sums over the eight brokers, for each 20 s.

| | The first run, seconds 20 to 200 | The second, 0 to 60 | 60 to 80 | 80 to 200 |
|---|---|---|---|---|
| New leases a second | 0 to 8 | 260 to 465 | 77 | 296 to 453 |
| Live leases, where 600 would do | 600 to 693 | 1,627 to 3,373 | 848 | 2,147 to 5,185 |
| MB a second from bidders | 5 to 9 | 64 to 89 | 24 | 55 to 136 |
| MB a second to bidders | 1 to 3 | 12 to 37 | 29 | 13 to 38 |
| Cores that the brokers' machines used | About 3 | About 10 | 6.8 | 7 to 10 |
| Requests without a permit | 0% | 4 to 29% | 4% | 4 to 40% |

It had nearly died out by second 80, and came back as the load reached 1 M a second. So cold bidders started it, and something else keeps it going. The first run had 93 leases too many around second 100, and recovered.

## A wrong diagnosis

From those bytes and from reading, we blamed closing leases: 275 kB for each new lease fits a report for each of 40,000 campaigns, and `Holder.recallAll` seemed to report every account. It does not, since `report` does nothing once a lease is closing. The design that followed from it began with a change that gains nothing alone.

## How we reproduced it

- **On virtual time.** A simulated node can now have one thread, which pays for each report, grant and listing (`BusyThread`). 24 bidders with 12,000 campaigns and 10 µs an item storm from their start on.
- **On real processes.** `bench-fleet --slow-brokers 10s` stops half of the brokers for 0.6 s, and then the other half. With 600 bidders on 32 cores, e0de861b needed no such trigger: the first bids were enough.

We counted each bidder's reasons to move, and its reports by the state of their lease. There were four loops.

| Loop | Evidence |
|---|---|
| **A slow broker looked like a dead one.** A renewal that has waited 0.3 s means trouble, even while answers keep coming, and any offer was taken. Patience remembered a lease for 3 s | The storm settled at about that rate: a lease for each bidder every 3 to 4 s |
| **A slow broker repeated itself.** A bidder renews ten times a second, answered or not, and each reply carries all unacknowledged grants, which are up to 8,000. The slower the broker, the more copies it made | On virtual time, 32 bidders got up to 170,000 grants a second for over a minute, and no permit, with no move at all |
| **The fleet was counted in leases,** even those that were only offered. Each new count resizes every campaign's standing money at every bidder, and has the ledger list them anew | 600 bidders were counted as 2,414. After a calm start, 100 stayed counted as 125 |
| **Each lease prolonged every session.** A new slice reset the time from which a page's worth of bids is kept, so with frequent leases every campaign that had ever matched cost a report in each | `SlowBrokersTest`. This, and the repeats, may be the 275 kB |

## The changes

| | Change |
|---|---|
| Wariness | An answer that comes late teaches the bidder to bear trouble for three times that lateness, up to 2.25 s. It fades over 15 s at most. Moves back wait for up to twice that, by lot. A broken link or a draining broker overrides it |
| Newest | Once a turn's ration is used, a broker keeps only each lease's newest renewal, and answers it at the tick. Reports now count against the ration |
| Trial | A new lease asks only for a permit and 200 busy campaigns, until that permit is 0.3 s longer than the old. There is no trial if the old broker has gone, or answers promptly with permits that run out |
| Count | A broker counts the leases that ask for standing money. A bidder that moves by choice asks in only one |
| Sessions | A new slice ends a session by the time of the last match |
| Closing | A closing lease drops the reports that have no use. It is the only new rule of money, and has a mutant |
| Start | A bidder is patient until its first permit, and not only until its first reply |
| Move back | A lease that is half filled is not given up for a low permit while the old one is sound |

Each change's own gain, on virtual time: one run each of `BusyFleet`, on a seed that nothing was tuned on. Brokers are ten times slower for 10 s, which is more than they can carry. Later one is killed, and comes back. Each cell has the leases that were filled, and the share of the time without a permit.

| | The start, of 24 | The 10 s after the slow spell | The next 10 s | The death | The return |
|---|---|---|---|---|---|
| Before | 67 | 151, 37% | 87, 28% | 93, 29% | 170, 43% |
| Only wariness | 67 | 51, 34% | 10, 1.3% | 118, 40% | 52, 20% |
| Only newest | 87 | 80, 8.5% | 13, 0% | 42, 8.8% | 179, 44% |
| Only trial | 67 | 106, 40% | 112, 12% | 104, 27% | 156, 36% |
| Only count | 67 | 131, 39% | 100, 22% | 104, 52% | 168, 38% |
| Only sessions | 67 | 151, 37% | 87, 28% | 50, 21% | 185, 32% |
| Only closing | 67 | 177, 32% | 109, 32% | 94, 42% | 152, 37% |
| **All** | **24** | **0, 9.0%** | **0, 0%** | **6, 0%** | **6, 0%** |
| All but wariness | 105 | 115, 15% | 6, 0% | 10, 0% | 6, 0% |
| All but newest | 43 | 40, 51% | 0, 0.8% | 20, 1.2% | 9, 0% |
| All but trial | 30 | 9, 12% | 2, 0% | 36, 0% | 6, 0% |
| All but count | 24 | 4, 18% | 2, 0% | 23, 2.1% | 12, 1.5% |
| All but sessions and closing | 24 | 0, 6.7% | 1, 0% | 16, 0% | 10, 0% |

No change is enough alone. The one for the start changed nothing on virtual time, where definitions are tiny. Neither it nor the one for the move back was timed alone on real processes.

## What failed

- **All but wariness was enough on virtual time, and not on four real processors.** There the bidders starve too, and permits lapse at random, so a trial soon passes by chance: 55% had no permit after the slow spell, just as before. With wariness none did.
- **Counting a bidder only at its newest lease, always,** made 120 look like 79 in a storm, since the old broker hears sooner than the new. It now holds only for moves by choice.
- **No overlapping renewals after a large reply** should have stopped the copies at their source. It gained nothing beside the broker's rule, and was not kept.
- **A trial with no round trip to spare.** A bidder that was paused for 1 s as its broker froze had gaps of 0.20 to 0.32 s, and `lease_own_stall_delays_move`, which allows 0.25, failed. A bidder that is not wary now skips the trial when its permit ends within two trips, and the gaps were 0.12 to 0.20 s in one run. Every other figure here is from before that change.
- **Longer time-outs** were not tried. They would lengthen the gap after every real death.

## On real processes

`bench-fleet --warm-up 16s --duration 4s --slow-brokers 10s`, one run each. These were before the lot for moves back, and before the last change of the table.

| | 120 bidders, 4 vCPUs: before | After | 600 bidders, 32 vCPUs: before | After |
|---|---|---|---|---|
| Leases a bidder at the start | 1.85 | 1.44 | 1.26 | 1.00 |
| No permit under the load | 0% | 0% | 44% | 0% |
| While brokers are slow: no permit; leases offered | 69%; 273 | 0.9%; 111 | 61%; 3,021 | 24%; 2,926 |
| The next 15 s | 55%; 398 | 0%; 3 | 33%; 3,458 | 0.4%; 707 |
| A broker is then killed | 9.7%; 60 | 0.05%; 58 | 28%; 3,766 | 1.8%; 905 |

Many of the last 905 were bidders that went back to their own brokers together, and gave up half-filled leases. Hence those two changes.

## A broker of 600 bidders dies

`bench-fleet --warm-up 12s --duration 3s` on 32 vCPUs, with the builds taking turns. The host was busy this time: it withheld 7 s in the good run above. The full load comes in one step, 15 s before the kill.

| | e0de861b, two runs | 0401733e, three runs |
|---|---|---|
| vCPU-seconds that the host withheld | 392, 195 | 506, 158, 221 |
| Leases a bidder at the start | 2.37, 1.50 | 1.56, not recorded, 1.19 |
| No permit before the kill, % | 58, 93 | **35**, 0, 0 |
| No permit in the 15 s after it, %, against 0.5 | 48, 53 | **44**, 0.00, 0.10 |
| Leases offered then | 4,258, 3,595 | **3,542, 327, 772** |
| Leases that the dead broker had | Not recorded | 266, 125, 81 |

Every win was charged once in all five. **The target of 100 leases beyond those that must move is missed in every run, and that for permits in one.** That run was already failing before the kill, with wins answered after 2.5 s, and with brokers at 2.5 cores where the old storm took up to 6.4. It had no counters, so we can't say whether leases or the host kept it there.
The count includes offers that nobody takes and trials that are never filled, which cost little. We did not separate them.

## What it costs, and what is left

- A broker that freezes within 15 s of a late answer is left up to 2.25 s later.
- While all eight brokers are slow, the first wave of moves still comes before anyone is wary, and a quarter of the requests have no permit. A broker that knew its own lateness could refuse such offers.
- A lease that closes at a dead broker builds its renewal ten times a second for 10 s, with about 1,000 reports that are never sent.
