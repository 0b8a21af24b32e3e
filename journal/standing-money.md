# Standing money

Listings now give the whole fleet's standing money, and brokers add it to the bidders' wants: see [flat-leases.md](flat-leases.md).

## The problem

Each bidder kept one bid ready for each campaign, which was enough for independent single-slot requests. Real matches
come in pages, sessions and crowds, all on one bidder. An idle campaign with plenty of money bid on 1 slot of 5, on 14%
of ten requests in a row, and on 2% of a crowd's first quarter second. The `field` workload delivered 83–85% of a central
counter. No estimate of demand can mend that, as the first request has no history. The money must already be there, and
only the ledger knows how much a campaign can spare.

So brokers report how many bidders they have, and the leader puts a number of *standing bids* in each listing. Like
`scarce`, it moves no money, and a wrong number can't overspend.

## Two ways to size it

| Way | Commit | Standing bids at each bidder |
|---|---|---|
| Spare | `53d014d` | 85% of what the next ten minutes won't need: the unbid money, less twice the open bids |
| Share | `e978fa7` | 85% of the unbid money up to a page, and 20% of it beyond that |

Both stop at 512. They were tuned on seed 1, with 500 campaigns and 1,000 requests a second. These runs are `FIELD` on
seed 21, with 1,000 campaigns and 3,000 a second, for 600 s. All three had the earlier throttle, which let `even`
campaigns run ahead of the counter.

| | One bid, 12 bidders | Spare | Share | One bid, 600 bidders | Spare | Share |
|---|---|---|---|---|---|---|
| Delivered, % | 85.5 | 98.6 | 98.6 | 83.2 | 96.6 | 97.0 |
| Narrow campaigns, % | 66.2 | 98.3 | 98.3 | 60.1 | 97.6 | 97.7 |
| Ad-break campaigns, % | 40.6 | 99.1 | 99.1 | 52.3 | 98.8 | 98.8 |
| Under ten bids a bidder, % | 94.0 | 85.7 | 83.5 | 92.1 | 96.1 | 96.3 |
| `held`, where the counter held $1,895 | $2,263 | $38,929 | $23,543 | $5,733 | $136,275 | $59,623 |
| Account entries a second, bidders | 1,872 | 1,200 | 1,205 | 7,318 | 9,123 | 8,188 |
| The same, ledger | 1,846 | 1,100 | 1,124 | 2,492 | 2,012 | 2,143 |
| Heap of all simulated nodes, MB | 126 | 142 | 142 | 414 | 437 | 437 |

Neither adds a message. The campaigns under ten bids a bidder came to only $7 at 12 bidders, and we did not trace their fall.

On real processes, `bench --seed 61 --rate 5000 --duration 30s --campaigns 10000` ran once for each, on a machine so busy that
only large differences would show. None did:

| | One bid | Spare | Share |
|---|---|---|---|
| All servers, answers per CPU-second | 3,017 | 2,865 | 2,737 |
| As a share of that run's floor | 21% | 21% | 22% |
| Largest bidder, MB | 243 | 244 | 251 |

Share is kept. It delivers as much or more with about half the money held. We had expected Spare to win when a region is
lost, since it leaves a busy campaign less to strand. It lost: 95.6% against 96.4% at 12 bidders on seed 1. Share with
twice the open bids taken off lost too, at 600 bidders: 91.5% against 93.2%. A campaign that needs all its money still
has to meet pages to spend it. Shares of 50% and 10% delivered the same after the loss, and 0.35 points less without it.

## Scarce money

With fewer bids than a page for each bidder, we expected that following a miss was the mistake. For sessions it is right:
three pages in four are not a session's first. The mistake was how little followed. The bidder got a second's demand, which
had faded to two bids before the next page. It now keeps up to ten for 20 s. `SCARCE` with 60 bidders, seed 1:

| Spend against the counter, % | 0.1 bids a bidder | 0.3 | 1 | 3 | 9 | All |
|---|---|---|---|---|---|---|
| Before | 77 | 78 | 66 | 66 | 85 | 80.3 |
| Standing bids alone | 72 | 79 | 64 | 65 | 91 | 84.8 |
| And a page after a match | 72 | 80 | 78 | 74 | 93 | 88.8 |

The first column is about $1 of spend. Keeping a fifth of the money at the ledger for such wants gained under a point, and
ending a shortage after 1.5 s in place of 10 s gained nothing for a third more entries. Neither was kept.

For independent matches, following a miss *is* the mistake. One miss recalled every standing bid, and the money then
waited at the ledger. A want is now urgent only if the match repeats, or the money has been recalled already. With 100
bidders, one bid for each, and a match at each every 600 s, that raised the bids from 49% of the counter's to 66%. Over
twelve such mixes it cut the bidders' entries from 424 a second to 164.

## Wrong turns

- The last $40, wanted in one region, took 1.7 s on some seeds and up to 2.9 s on others. Recalled standing money made the
  campaign look rich, so the shortage ended and idle bidders were filled again. It now lasts while an urgent want exceeds
  all that is free.
- Idle `even` campaigns sometimes missed a crowd, which we took for latency. A trace showed a starting fleet counted as 73
  bidders and then as 1,200, while each moved to its best broker. The standing bids fell on that, and may not rise for
  30 s. The count is now used only after it has held for a second.
- A want of 512 bids hardly moved with the misses, so a slice never repeated one that its broker had not heard. The
  simulator's `MALFORMED` stalled on 3 seeds of 1,500, and on none once a dry slice asked again for a small rise.

## Not solved

- At 600 bidders, `field` and a lost region miss their targets of 99% and 97%. The loss is mostly in small `asap` campaigns
  that use their whole budget. Their last bids wait for a match at one bidder, and a lost region strands up to a fifth
  of a budget.
- Letting all the money stand, coarser steps, a 120 s wait to rise and a 45 s session each delivered 95.6–95.9%, against 95.8% (seed 2, 600 bidders).
- At 600 bidders, the bidders' entries are 8–39% above what they were in ten minutes of `field`, and 32% in 200 s of `MIXED`.
  Each change of standing bids costs a listing, a report and a grant at every bidder. In `MIXED`, 836 of 915 changes came in the
  first 20 s, so a longer run should fare better. We did not run one.
- A bidder can't tell a crowd of its own from one that every bidder sees. So a quiet `even` campaign that all of them
  suddenly win with leads its plan by its standing money.
