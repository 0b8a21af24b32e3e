# Sudden crowds

## The problem

On traffic with sudden crowds, which we have not seen, the fleet spent 78% of what a central counter did. The goal was 95% for campaigns with ample money.
`FIELD` came close to that figure with `crowd_share=0.5` and a break every 30 s: its ad-break campaigns delivered 82%, and the paced ones among them 72%. `IDLE` had shown 100%, because its one crowd is small beside a $50,000 budget, and no second one follows.

We wrote two rigs, in which campaigns do not compete and the seed draws every campaign and crowd.

- `simulate-delivery CROWDS` has crowds of 200 to 40,000 matches in 0.25 to 10 s, at all bidders, in one region or at one bidder. Half of its campaigns are new.
- `lab/measure/crowds` has crowds of 300 to 3,000 on real processes, in four regions with one bidder each.

A campaign counts as *ample* if the counter bid on all its matches and, if it is paced, a whole crowd could be won within its lead of 0.5%. The counter knows each campaign's share of wins beforehand, and saves up its plan while it is idle. Pacing does neither, so we report the larger crowds apart.

## The causes

We printed single campaigns' books five times a second. `asap` campaigns lost little, and paced ones lost in three ways.

1. **The end of a crowd looked like the end of its wins.** A report has the newest stamp of its bids, so a crowd's last cohort had a second of bids and hardly any wins. The estimator concluded that the wins had stopped, and counted every open bid as won. One campaign that had spent 0.16% was taken to have spent 0.81%, and bid on 7% of its next crowd. That cohort is no longer evidence by itself.
2. **Standing bids did not come back.** Once they had fallen, only a change of the books or five minutes brought another look, and that used the plan from the last grant. A campaign met its next crowd with one bid at each bidder. Idle campaigns whose standing bids fell now get a look every 3 s, for five minutes.
3. **A new campaign lost its standing bids in the middle of its first crowd.** Its bids count as won until notices say otherwise, so 25 of them ended its quiet spell. What stood ready at rest now stays until it is bid, or until real charges pass the quiet level by half a lead. It is not topped up.

## Each change's own gain

These are percentages of the counter on the tuning seeds 1 and 2, with four bidders. Each row adds to the one above. They are of the first forms of the changes.

| | Ample, `even` | Ample, `even` and new | Larger crowds, `even` | Larger crowds, new |
|---|---|---|---|---|
| Before | 94.9 | 96.2 | 45.8 | 60.7 |
| 1 | 94.9 | 96.2 | 59.2 | 60.7 |
| 2 | 94.9 | 97.9 | 59.3 | 61.3 |
| 3 | 95.2 | 99.1 | 60.0 | 71.1 |

## On fresh seeds

| Percent of the counter | Before | After |
|---|---|---|
| Real processes, `even`, on seeds 938, 772 and 762 | 95.5, 98.6, 98.2 | 99.9, 100.0, 99.9 |
| The same, `asap` | 100 | 100 |
| Simulated, 4 bidders, seeds 71 to 73: ample | 95.2 | 96.3 |
| Of those, `even` and new | 90.4 | 96.1 |
| Crowds everywhere; in one region; at one bidder | 99.3; 89.6; 91.5 | 99.5; 90.4; 94.1 |
| Larger crowds, `even`; and new | 58.6; 60.1 | 66.4; 71.7 |
| Simulated, 48 bidders, seeds 71 and 72: ample | 86.8 | **87.9** |
| Crowds everywhere; in one region; at one bidder | 98.8; 85.9; 70.4 | 99.9; 86.5; 72.0 |
| Larger crowds, `even`; and new | 52.6; 65.4 | 56.3; 76.4 |
| `FIELD` with large crowds, paced ad-break campaigns, on seed 5 | 71.8 | 82.3 |
| The same, with none capped at the counter | 75.8 | 95.0 |

The real processes ran side by side with `76440c80` on eight vCPUs, with `--seconds 80 --campaigns 60`. The simulated rows are against `e0de861b`, and we called the case directly for four bidders, as the command takes eight or more. The rows of real processes and `FIELD` are from before the third change was confined to campaigns that can afford more than pages.
On the usual `FIELD`, also before that, delivery stayed at 97.4% after 300 s, and the ledger's entries rose by 0.8%. The furthest lead of a day of 10,000 bids or more rose from 0.54% to 0.86%.

**We did not reproduce 78% on real processes,** so we can't say that these were its causes.

## Tried and left out

[sudden-crowds-trials.patch](sudden-crowds-trials.patch) has the switches, in `X.java`, for all of these but the smaller reserve. It was made against `e0de861b`.

| Idea | Showed |
|---|---|
| Up to 8,192 standing bids in a fleet of any size | 3 points with 48 bidders on the fresh seeds, and 0.3 on the tuning ones with a limit of 32,768. Half as much again is held. Brokers and bidders must agree on the number, so it needs a revision of the format. It is the next thing to build. |
| Two or four steps of standing bids for each doubling | 0.6 to 0.8 points with four bidders, and up to 0.3 with 48. It needs a revision too. |
| A smaller reserve at brokers with few bidders, and more at the bidders | 0.1 in all. New campaigns lost 5 points. |
| Counting up to 4,096 misses in place of 64 | 0.2 at most |
| Quiet until the whole plan, in place of half of it | Nothing alone, and 0.5 for paced campaigns with the three changes |
| A wait of 3 s before standing bids rise, in place of 30 | 0.6 with four bidders and nothing with 48, for 5 to 12% more entries |

## What we got wrong

- **We expected the size of the standing money to be the cause,** and tried the ideas above first. All together gained a point. The traces found the three causes.
- **The first form of the third change measured what was left by the estimate,** so it renewed itself while notices were slow. `PacingTest` caught leads of 2.3 to 3.8% where 2% is allowed. It now counts what has been bid since the campaign was last at rest.
- **Two checks of `PacingTest` turn on chance.** `aBurstOfLateWinsStopsNoCampaignForLong` holds on 8 or 9 of 14 seeds on `e0de861b`, and `aSmallCampaignWhoseFirstBidsLoseGoesOnBidding` on 5 of 8. Each failed once on its own seed during this work, with figures inside that spread.
  We left the tests alone, and each time confined the changes more closely to crowds, after which they passed. That they pass is still partly luck. The second confinement gave back 2 points of bids that $10 campaigns had gained.

## What stands in the way

- More money takes about 0.6 s to come: a renewal of the bidder, one of the broker, an entry, its commit and the way back. A shorter crowd gets only what stands where it lands. With 48 bidders, one bidder has under 2% of what stands, so **crowds at one bidder or in one region miss the goal**.
- A paced campaign may have only 1% of its budget out while its share of wins is unknown, and a few percent when that is low. More would break the bound on a rush.
