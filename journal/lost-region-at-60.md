# A lost region, among bidders that are 60% busy

The job says that the other regions' bidders are 60% busy when the leader's region is lost. [`failover.json`](failover-and-power-loss.md) makes them 74% busy or more. So we ran it unchanged, took its bidders' capacity from that run, and [set the size of a second plan](every-feature-at-full-size.md#the-questions) from it. Each ran once, with a packet capture, and no host was chosen or dropped.

Its twelve surviving bidders served 769,000 requests a second and refused 431,000. A refusal costs 0.47 of an answer, so each could carry 81,000.

| | `failover.json`, on 7ba869bf | `failover-at-60.json`, on f80ffe80 |
|---|---|---|
| Surviving bidders, and how busy they were | 12, at 82% | 17, at 55 to 62% |
| The hosts withheld, of the bidders' machines: before the loss; during it | 12%; 8% | 11%; 8% |
| Shed: before the loss; during it | 14%; 35% | 8%; 13% |
| The worst fall over 5 s, in us-west, eu-west and ap-south. The target is under 10% | **30%, 35%, 39%** | **13%, 21%,** and under 10% |
| Gaps of 0.25 s. The target is none | **160,** of up to 1.3 s | **61,** of up to 0.8 s |
| Late bids | None of 186,502,649 | None of 79,323,474 |
| Wins, each charged once, and no budget passed | 10,254,895 | 4,354,988 |
| The slowest cut | 1.4 s, of 41 | 0.8 s, of 6 |
| vCPU-hours | 45 | 33 |

**Both audits failed,** on the fall and the gaps. The first is worse than the last round's 21 to 33% and six gaps. It shed four times as much before any fault, on hosts that withheld more. It also had a [first try at the rule for overload](overload-in-time.md), which shed more in a mild excess, so the two runs are not of one rule.

## What stands in the way

In the second run, nearly all the loss was on three machines.

| Surviving bidders, seconds 80 to 130 | vCPUs withheld from each machine | Offered a second | Shed |
|---|---|---|---|
| Ten | Up to 0.35 | 67,000 to 75,000 | 0 to 0.7% |
| Four | 0.8 to 1.1 | The same | 2.6 to 7.8% |
| Three | 2.2 to 3.6 | 61,000 to 73,000 | **59 to 82%** |

A bidder has three vCPUs. Two of those three shed 23% and 75% before the loss too. Region ap-south had no such machine, and met the target for the fall. So bidders that get their processors take over a region, and what fails the audit is that each generator is tied to one bidder. A balancer that follows [the bidders' weights](weights.md) would move requests off a starved one, and our generator has none. We did not trace each gap.
In the first 5 s, two bidders on quiet hosts shed 21% and 36%, and one 15%, which we did not trace either.

We had feared that [holding a lost bidder's money](waiting-for-lost-bidders.md) would stop campaigns for five minutes. At most 0.33% of a second's requests lacked money in either run, and that was at the start.
