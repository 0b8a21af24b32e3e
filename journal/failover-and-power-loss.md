# The failover, and a loss of power, at full size

## The questions

1. Does `lab/fleet/failover.json` pass its audit at 1.2 M requests a second, unchanged? It [failed twice](failover-repeated.md), last on a fall of an eighth in one region. Since then shedding is one rule, requests are cheaper, and closing a lease costs little. One machine can't make that load beside its servers.
2. Under the same load, do all five ledger machines and one region's bidders lose power, and come back with every acknowledged win? [Our own check](power-loss.md) copies files at each sync, and never covered spools or a real kernel's page cache.

The first needs the plan's 27 machines, with 180 vCPUs. For the second, `power-loss.json` gives that region three more machines for bidders and six for generators, since a generator that lost power would lose its record, and one machine's network carries only about 55,000 requests a second.
Each is run once. No host is chosen or dropped beforehand.

The second plan was rehearsed on one machine with kills, which found that the rehearsal killed its own packet capture.

## The failover: the promises held, and the audit failed

It ran on 70fc83b4, with a packet capture on each bidder's machine, whose cost we did not measure. The leader's region was cut off from second 70 to 131.

| Rule | Result |
|---|---|
| No late bid | Held: none of 201,462,097 |
| No budget passed; each win once | Held: 39,828 budgets, and 11,075,722 wins. So were 6,099 that only ever got 503 |
| Cuts in 2 s; stranded money | Held: 1.3 s at worst, of 41. Money returned in 328 s, of 340 allowed |
| No gap of 0.25 s | **Violated** six times, for 0.34 s at worst |
| No fall of a tenth | **Violated** in all three regions: by 33%, 29% and 21% |

A new leader took office 1.2 s after the cut. In the surviving regions no request was declined as `wins_behind` in the seconds that we looked at, and those without money stayed at a few tens a second.

**The fall is a lack of processors, and most of it is not the hosts'.** A request cost its thread 31 µs, over half of it in the kernel, and the bidder's other threads 2.5 more. So three processors serve about 90,000 a second, and the plan gives each surviving bidder 100,000.

| Surviving bidders, seconds 80 to 130 | vCPUs withheld from each machine | Served a second | Shed |
|---|---|---|---|
| Eight on quiet hosts | 0.02 to 0.23 | 71,000 to 98,500 | 3% to 30% |
| Four on busy ones | 0.4 to 1.2 | 54,000 to 69,000 | 28% to 34% |

Together they served 935,000 of 1.2 M. A refusal costs nearly half of an answer, so a bidder that is a tenth short sheds a fifth. They were already about 74% busy before the loss, by that capacity, and shed 3.5% then.
The earlier runs fell by 12% because they added machines, or dropped slow ones, until each region was at 87 to 97% of its measured capacity. **To pass unchanged on such hosts, a request must be about a quarter cheaper,** which is the speed goal that [we missed](request-thread-limits.md).

**Four of the five gaps that the audit printed are shedding too.** Each generator is tied to one bidder, and in those seconds one bidder of the region shed 30,000 to 61,000 requests while its host withheld 1.1 to 3.7 vCPUs. No request lacked a permit in them.
The fifth, of 0.27 s, came 2.0 s after the heal, where 2 s are excused. In that second four of the healed region's six bidders still lacked a permit for some requests. We did not trace why, and did not run it again.

## The loss of power: every acknowledged win came back

The same build ran `power-loss.json`. In second 60 all five ledger machines and eu-west's six bidders lost what they had not synced, within one second of each other. They were restarted 10 s later.

| | |
|---|---|
| Acknowledged wins | **All 2,977,197 were charged once.** So were 14,327 that only ever got 503, and no budget was passed |
| The ledger nodes | Started in 5 to 7 s, and needed no operator |
| A leader took office | 17 s after the restart, which is **10 s after all five were up.** It was the fifth term. The logs don't say what the time went to |
| The other regions | Bid again 18 s after the restart, and so 28 s after the loss |
| The bidders that lost power | Ready 25 to 32 s after the restart |

**Its audit failed on other rules.** Those 10 s were a gap of up to 7.9 s past what is excused, and one region then fell by 14% for 5 s.
And 225,616 of 54.6 M bids reached their generators late. We infer that those crossed the tunnels to eu-west's generators, whose p99 was 96 to 481 ms, and which had up to 46% of their answers late before any fault. The run before had none, with no tunnel in a request's path.
Our mistake: the audit does not count late bids by generator, and we gave the machines back without their summaries.

The two runs took 72 vCPU-hours.
