# Telling lost bids from slow wins

This replaces the rules of [bug 16](bug-16-slow-prices-defeat-pacing.md) and of its successors for [bursts](bug-healed-region-stops-paced.md), [batches](bug-batched-slow-wins-rush.md) and [midnight](bug-midnight-wins-look-cheap.md). Their cases remain.

## The problem

The pacer must know how many open bids have won. Each campaign judged that alone, by about 700 lines of rules for trust, habits and bursts. Two things showed that this could not be mended:

- With notices after a mean of 7 s and no fault, campaigns stopped for five minutes (`USUAL_DELAYS`). The first wins are always the prompt ones, so trust rose, and it then fell to nothing at once. A tester, which was a model, found that on real processes.
- With mixed delays an hour's plan ran up to 67% ahead. A fifth after 25 s and the rest after 180 s looks like a fifth that wins.

## The design

- **`ExchangeDelays`** measures each exchange's delays over all campaigns, by the chain ladder. It needs no count of bids, which the books lack by exchange.
- **`WinCurve`** gives a campaign's share of wins at each age. The exchanges' delays count as eight wins, so its own results soon take over at the ages that its bids have reached.
- **`CampaignResults`** sums what its open bids should still win. The share is taken two standard errors high and falls only by degrees. When nine tenths of its wins go missing it starts afresh, and counts its bids as won.
- **`Caution`** is what is assumed with no evidence at all: on a new exchange, and before a first win.
- **`Throttle`** has one bound, on expected spend. A campaign that is past it goes on at 85% to 50% of its plan's speed, so nothing can stop it for long.
- Each report marks the exchange of its latest bid, in two bytes. That is the only part that needs format 7.

Ages are cut into steps that grow by a tenth, and cohorts are joined as they age, so a window of six hours costs about twice what five minutes do. The books only call a `BidObserver`. Every replica has the estimator, so a new leader goes on with it.
It is in no snapshot, since replicas that began from different ones would then store different bytes. After a snapshot it is told of the open bids, and the day's totals bound its share.

## The options

We tuned on seeds 7 to 9. These are seed 101, with 12 bidders, and each is the worst of its case. Leads are percentages of the budget.

| | `3ed93135` | **Chosen** | [Exchange only](win-estimator-exchange-only.patch) | [Campaign only](win-estimator-campaign-only.patch) | Share falls at once | No standard errors | No marks, as at format 6 |
|---|---|---|---|---|---|---|---|
| `KNOWN_EXCHANGES`, lead | 49.8 | **3.0** | 2.2 | 42.3 | 22.2 | 3.8 | 6.0 |
| Its pause, s | 242 | **21** | 24 | 21 | 22 | 21 | 20 |
| `RANDOM_EXCHANGES`, lead | 27.9 | **3.4** | 3.8 | 18.5 | 6.7 | 3.0 | 17.1 |
| Its pause, s | 298 | **17** | 17 | 21 | 21 | 19 | 23 |
| Its spend in 15 minutes, % of the counter's | 99.9 | **93.5** | 96.5 | 91.8 | 96.6 | 94.5 | 94.1 |
| `SLOW_HABITS`, an hour's plan that turns slow | 40.2 | **2.6** | 2.5 | 31.3 | 1.7 | 3.0 | 2.6 |
| `SPREAD_DELAYS`, lead | 23.8 | **2.2** | 4.0 | 22.1 | 14.7 | 3.7 | 2.2 |
| `SPREAD_FLIGHTS`, lead with all won | 13.1 | **13.2** | 38.6 | 27.8 | 18.8 | 17.0 | 13.2 |
| `SLOW_FLIGHTS`, lead | 6.8 | **6.4** | 61.2 | 4.8 | 5.0 | 7.4 | 6.4 |

The exchange's delays alone do as well where campaigns are like their exchange, and fail where one is slower, as video beside banners would be. The campaign's alone fail on mixed delays. The pauses are ended by the throttle, whichever estimator it has.
The standard errors gain little here. They were added before the marks, when they took a lead of 8% to about 6%.

On seeds 102 to 104, `RANDOM_EXCHANGES` led by 3.0, 2.9 and **5.5%**, where it led by 47, 40 and 30%, and paused for at most 21 s. On seed 8 one campaign paused for **39 s**, with its whole budget held. Its plan was all tail, and such a plan runs a fifth faster so as to lose no time, which leaves it without money for up to a sixth of a hold. Ten-minute flights pause for the same reason. Without that hurry they delivered 1.5 points less, so it stays.
`USUAL_DELAYS` pauses for 10 s where it paused for 310, and spends 94% of the counter's where it spent 49%.

On real processes, none of twelve campaigns stopped at a mean of 7 s, where eight had. The scripts for batches, spread delays, early losses, slow losses, a dead bidder and a healed region pass, in one run each.
`money_new_slow_wins_rush` still fails, as it did before: $14 of $100 where it allows $6. Its campaign wins 2% and then everything, slowly, and ten missing wins are 500 of its 10,000 bids. Twenty such campaigns on virtual time spent $8 to $14, and $9 to $16 before.

## What got worse

[All 1,023 figures](win-estimator.tsv) are listed before and after, for seeds 7 and 101. We counted a change of over a quarter and over half a point or 10 s, or of one point of delivery. About 225 got better and about 60 worse. No limit in `PacingTest` was raised.

- **A lag on slow exchanges.** An hour's plan that wins 20 to 30% falls 18 to 26% behind for a while on a new slow exchange, where it fell 6 to 21% behind. On known ones it has spent 4 to 10 points less after 15 minutes, in part because the old pacer ran ahead. Such a plan is nearly all tail, so waiting for evidence costs delivery.
- **Short flights lead by 1 to 5 points more**, up to 8%. One that hears of wins and final losses after minutes leads its reference by 30% and not 15, and delivers about 12 points more.
- **Short pauses are longer**, at 12 to 25 s where they were 1 to 12, since a campaign that has had a burst waits for it to leave the 24 s over which its speed is measured. Ten-minute flights with slow notices may run out of free money for a minute.
- **`FIELD` is the same**, at 99.1% with 12 bidders and 2,000 campaigns. Its paced campaigns deliver 98.6% and not 98.8, and those that meet crowds 91.7% and not 93.1. `SCARCE` gave 92.5% and not 93.0.
- **Applying the log costs more.** `simulate scale` with 40,000 campaigns and 120,000 wins a second took 0.22 of a core and not 0.14, and about 45 MB more. That is one run of each on a busy machine, with the other changes since `3ed93135`. The leader's estimates were not timed.

## What we got wrong

- **A dip in the estimate feeds itself.** Between two batches it fell, which let out bids that had no wins yet, which lowered it further: 29% ahead. Upper bounds did not help, and a limit on how fast it falls did.
- **The plan amplifies an error.** A share that is too low also gives a steeper plan, and each mark kept what the last had planned. In the first hold, marks are now held to the plan from the opening. Applying that to all campaigns cost a flight that wins everything 4 points, and without the hurry it cost others 1.5.
- **The shard's mix of exchanges is no guide to a campaign's.** It passed on seed 7 and led by 7 and 12% on the next two. So reports carry a mark.
- **Notices and reports have different stamps.** Taking the larger of a cohort's bids and wins made the share 3% low. Moving money between cohorts piled up a debt in the newest, and a prompt campaign bid its whole budget. Only the sum of the awaited wins carries the difference now.
- **A hard window for the slowed speed** made a campaign bid in bursts 16 s apart. The window is a ramp.
- **Trial bids that took in young bids** looked like a quiet campaign, and brought its standing pages out too: 3% ahead.
- **A campaign's own batches** slowed its share's fall for 25 minutes after one burst from a spool. Only the exchange's count now.
- **One stray win at the oldest age** was carried on to the end of the window, and a flight delivered 65% and not 73.

## What no pacer can do

For one hold after an exchange's first win, nothing shows whether more wins come later. Take two new exchanges, on each of which a tenth of the bids has a prompt win. On the first the rest have lost, and on the second they are told after two minutes.
The ledger sees the same for two minutes, and must bid the same. An hour's plan on the first needs ten times its plan in bids, and on the second that is about 50% ahead.

We tried counting every bid as won for that hold. Then no lead passed 5%, but an hour's plan on a prompt exchange fell 9 to 26% behind and delivered up to 3.7 points less. Prompt exchanges are the usual ones, so we do that only where the first wins were slow.
`slowWinsThatAlwaysComeInClumpsAreNotTakenForOneBurst` expects the other case to fail.

That argument does not cover a leader that has just restarted, since the fleet has seen those delays and only this node has not. A local file or a peer could tell it. That is not built, so a campaign that starts within a hold of the restart runs the same risk.

Nor can any pacer tell before a campaign's first win on a new exchange, where `RARE_WINS` and `SMALL_SLOW_WINNERS` pull against each other. On a known exchange the smallest campaigns now bid on 97 to 99% of their matches, where they bid on 62 to 70%.
It also holds for a campaign whose prompt wins go on while its lost bids turn into slow wins, and for the bids that it takes to see that rare wins have stopped.

## The first minutes, and the forecast

A new campaign took its whole lead at once: 17 times its plan's speed in the first half minute of `FIRST_MINUTES`. It now gains the lead at its plan's speed, and peaks at 2.5 times. A day that starts at midnight still has its lead at once, which `whatIsLeasedAtMidnightFitsTheNewDay` demands.

The forecast carried on the mean pace since the plan began. It now follows the recent bids once they are under a quarter of that, and after an edit it waits for 30 bids of the plan and not for five minutes.
