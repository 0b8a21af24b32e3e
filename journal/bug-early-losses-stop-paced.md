# A small `even` campaign whose first bids lose stops bidding for five minutes

**Found by** an independent tester, which was a model, with `money_early_losses_stop_paced`. It is a regression from b6e10370, caused by the fixes of [bug 16](bug-16-slow-prices-defeat-pacing.md).

**How it showed.** $50 a day at a $10 CPM, with two matches a second and one win in fifty, made 45 bids and then none for 299 s. There was no fault and no slow notice. M41 says that it bids on all.

## Causes

1. Before any win, eleven open bids made all of them count as won. The lead of so small a budget is 26 bids, and only a win or a lapse ended the stop.
2. After an early win, the cost of a win looked so low that a usual run of losses was taken for silence.
3. Each midnight forgot the cost of a win, and the trust that prompt wins had earned.

## The fix

- A campaign may try 300 bids without a win before any doubt arises, and at most 2% of what its day has left. What its plan lets out in 75 s is part of that, so a plan of an hour or less gets nothing more.
- `WinTimes` remembers what a win cost on the day before. That starts the new day's measure of silence, and its trust in `SlowNotices`. The first prompt win now doubles that trust, where it did nothing.

| Matches bid on, %; ten campaigns each at a $10 CPM, 12 bidders, seed 7 | b6e10370 | Before | After |
|---|---|---|---|
| $50, 1% won | 99.9 | 69.5 | 95.2 |
| $50, 2% won | 99.9 | 87.9 | 97.0 |
| $50, 5% won, told after 20 s | 99.9 | 66.2 | 97.9 |
| $50, 1% won, after midnight and an election | 99.4 | 71.4 | 99.5 |
| $10, 1% won | 99.3 | 48.6 | 77.7 |
| $10, 5% won | 99.5 | 83.9 | 98.6 |

These are the cases `RARE_WINS` and `RARE_WINS_AT_MIDNIGHT`. Budgets of $500 were hardly touched by the bug. The script bids on 360 of 360 matches.

## What we got wrong

- The same trial for every plan let ten-minute flights with slow notices run 7% ahead, where they ran 1%.
- A floor of three young bids for a campaign in doubt halved the longest pauses of $10, but it bid no more in all. It was taken out.
- Counting earlier days' wins towards trust let a rush just after midnight take up to 2.3%, and `whatIsLeasedAtMidnightFitsTheNewDay` failed.
  So the bound of `SlowNotices` is what holds that rush. With notices after 1 s and no stray slow wins, `MIDNIGHT_RUSH` took 1.9% on one seed of three, before this fix and after, where M42 allows 1.5%. That has [its own entry](bug-midnight-wins-look-cheap.md).

## Not solved

Until its first notice, a campaign that wins one bid in a hundred can't be told from one that wins every bid and hears minutes later. To bid on all for the first lets the second run far ahead, so M41 can't hold for both.
A campaign whose 2% buy fewer bids than its next win takes still slows to its plan's speed, and the smallest pause for minutes. `aSmallCampaignWhoseFirstBidsLoseGoesOnBidding` expects that to fail for $10.

**Tests.** That one and `aSmallCampaignKnowsAfterMidnightThatItsWinsAreRare`, both in `PacingTest`, have bounds that the old code misses. `theBidsThatASmallCampaignMayTryStartNoRush` guards the other side.

**Cost.** No format. A day's plan that wins every bid and hears after three minutes runs 2.4% ahead if it buys up to 15,000 bids, and 1.1% with 40,000, where both ran 0.5%. It then pauses until its notices come.
`money_new_slow_wins_rush` cost $11.97 in one run, which is over its limit and within the README's known issue. It was not run on the code before, but `MOSTLY_LOST` with its timing gives 7 to 9% on seven seeds, the same before and after.

## After a review

The manual allowed a plan of hours about 2% with slow notices, and this fix had raised that to 2.5%. Trial bids are now at most 1.5% of what the day has left, so that with the lead they stay within 2%.
`trialBidsAndTheLeadTogetherAreAtMostTwoPercent` holds that, and the old cap gave 2.4%. In `RARE_WINS`, $50 now bids on 90.6% of its matches at 1% won, and on 92.5% at 2% won.
