# Bug 16: zeros before prices, or slow notices, let an `even` campaign bid its day in minutes

**Found by** an independent tester, which was a model, with `money_zeros_defeat_pacing` and `money_slow_notices_defeat_pacing`.

**How it showed.** $100 went in 45 s when each win was first notified at zero. With no notice for three minutes, the campaign bid its whole budget.

## Causes

1. A zero resolves its bid and charges nothing. The pacer read that as a free win, and its price share fell as 1/n. It had no figure for the money that is kept for a correction.
2. `WinRates` counts a bid as lost after 8 s of silence, and its doubt fades in a minute. So the throttle is a switch, with the notices' delay in its loop: it bids six leads every 8 s until the charges arrive.

The note blamed the cold start. We wrote the case `SLOW_PRICES` first, with five habits, and it showed that the fault is wider: a campaign whose notices *become* slow overshoots too, and so does one whose final losses come before its wins.

## The fix

- Kept money counts as spent (`DayMoney.owed`). It needs no new state, since it is what a day holds outside any account.
- `SlowNotices` is a second, looser bound. A bid is known to be lost only once it has lapsed, so `owed / (won + lapsed)` is an upper bound on the share of open money that will be charged, whatever the delays.
  At that share, the open bids may pass the plan by one hold of the plan and two leads. Where notices are prompt, the open bids come to about one hold of the plan, and the bound is idle.

| Furthest ahead, % of the budget; 12 bidders, seed 7 | Before, 100% won | After | Before, 20% won | After |
|---|---|---|---|---|
| Zeros first | 99.7 | 0.5 | 19.6 | 0.5 |
| All notices after 3 minutes | 73.7 | 4.2 | 15.4 | 3.0 |
| Final losses at once, wins after 3 minutes | 76.5 | 4.2 | 29.7 | 2.0 |
| Prompt at first, then slow | 12.3 | 2.4 | 6.1 | 1.9 |
| A tenth prompt, from a cold start | 10.0 | 8.0 | 15.3 | 9.8 |

## What we got wrong

- **The margin on top of the overshoot.** A campaign that has overshot may stay that far ahead while it gives it back. Adding the margin to that made a ratchet, and each round of notices added one more: 7% in half an hour. The bound is now the larger of the two.
- **A margin from the plan's speed alone.** After an outage at night, the first burst is counted twice, as charged and as open, and campaigns that win 20% paused for 145 to 305 s. The margin now has two leads.
- **Doubting everybody for the first hold.** Nothing lapses in the first 320 s, so every open bid counted in full. `DeliveryTest` then gave 75 to 92% in its ten minutes, where it demands 97%. We left the test alone.
- **Trusting a campaign once it has a prompt win.** That passed the test, but one prompt notice among slow ones would have switched the bound off. Each prompt win now lets the margin out once more, up to twelve times.
- **Trusting for three holds.** A campaign that won every bid and then met slow notices ran 13% ahead. Trust now fades in the second hold, as lapses take its place.

## Not solved

A new campaign whose first notices say that 2% win looks the same as one that wins 20% and hears of most of them three minutes later. To bid too little for the first breaks the delivery targets. So the second overshoots by up to 10%, once:
from its first slow wins on, the replicas remember that it has them. `aNewCampaignWhoseFewPromptWinsHideManySlowOnesStillOvershoots` shows it. The delays of each exchange, over all campaigns, would tell the two apart in a fleet that has been running. That was not tried.

This first fix left 4% from the plan, which runs faster while it believes that few bids win, and did not bound a flight of under four holds.

**Tests.** `PacingTest.slowPricesStartNoRush`. The scripts give 0.5% and 0.7% of the budget.

**Cost.** No format. `SHORT_FLIGHTS`, `COLD_START` and `OUTAGE` moved by little. An exchange that never sends its multiplier keeps its campaigns up to one window's kept money behind their plans.

## What a second tester found

- **The fix starved campaigns whose final losses are slow** (`money_slow_losses_starve_plan`). I had left final losses out, and where every loss is told nothing lapses, so each open bid counted in full for good. Losses now count in the share that is older than a hold.
  In the new case `MOSTLY_LOST` such a campaign was 5.5% of its budget behind after 20 minutes, and now 0.7%. "Losses first" at 20% won goes 2.9% ahead, where it went 2.0.
- **"Whatever the delays" holds only at a steady win rate** (`money_new_slow_wins_rush`). A campaign that wins 2% must have fifty times its plan in open bids. If they all turn out to have won, and are told after three minutes, it is 90% of its budget ahead before any notice says so.
  Until then its notices differ from those of a campaign that has begun to lose everything in no way. The next section bounds it.

## The second fix: the latest wins

The day's totals change too slowly, so each replica now notes when a campaign's wins come (`WinTimes`, in no snapshot), and the pacer reads three things from that (`AwaitedWins`).

- **Silence.** When ten expected wins are missing, the campaign's leased money is recalled, and it bids at its plan's own speed. That trickle is what finds the next win.
- **The slow share.** The newest period that has had a slow win is a front. What is still open just behind it has lost, which gives the share of the bids ahead of it that will win. Those count as spent, and the plan no longer takes them as lost.
- **No win yet.** Every open bid counts as won, where silence used to be believed within a minute.

| Furthest ahead, % of the budget; 12 bidders, seed 7 | Before | After |
|---|---|---|
| From 2% won to all, told after 3 minutes (`MOSTLY_LOST`) | 90.1 | 4.5 |
| From 5% (`LEAPS`) | 77.4 | 1.7 |
| From 20% | 9.6 | 1.4 |
| All notices after 3 minutes, all won | 4.2 | 0.6 |
| A ten-minute flight, the same (`SLOW_FLIGHTS`) | 64.8 | 7.9 |
| The same, told after 20 s | 24.6 | 7.4 |

**What we got wrong.**

- A trickle at the plan's speed starved short flights that had no win yet, since their plan believed that nothing wins and hardly rose: 79% delivered. Counting the bids as won fixed both.
- The first slow win ended the silence before it said how many win, and the campaign bid 11% in the next 15 s. So did a front that a stray slow win had set earlier. Only a measured share ends it now, and a jump in the delay starts the measure again.
- Judging the period just behind the front counted wins that were still on their way as lost. It is judged one step later. With a memory of 32 wins the share swung between 0.6 and 1, and each dip let out more.
- The plan took the awaited wins off what was left twice, as spent and as held, and a flight delivered 86%.
- Money is known only by 5 s period. The last bids before a pause so seemed to come after the last win, and a campaign that won 2% fell 0.4% behind. Silence counts from the next period.

**What can't be fixed.** If prompt wins go on as before and the bids that used to lose now win slowly, the ledger sees exactly what it would see without the change, until the first slow notice. It must then bid the same in both cases.
To spend 99.6% at 2% won, as promised, takes most of the budget in open bids, so the other case overshoots. The same goes for a campaign whose notices were all slow already, and for a new one with a few prompt wins, which must keep up with a central counter from its first minutes.
Even silence takes about 15 s to show. A campaign at 2% won that is catching up bids 12% of its budget in that time, which we saw on one seed.

**Tests.** In `PacingTest`: `slowLossesHoldNothingBackAndSuddenSlowWinsStartNoRush`, `aLeapInSlowWinsStartsNoRush` and `aShortFlightWithSlowNoticesIsSpreadAndDelivered`.

**Cost.** No format. `LOW_WIN_RATES` and `FIELD` deliver as before. A ten-minute flight that wins half and hears after three minutes delivers 72.2%, where it delivered 73.4%.
One that wins a tenth and hears after 20 s runs 7% ahead, where it ran 2.5%.
A campaign that wins few bids and is then outbid for a while takes longer to notice that it wins again. A restarted replica knows no silence until it has seen a win.

## A multiplier hid slow wins

An independent tester, which was a model, showed with `money_multiplier_hides_slow_wins` that an `even` campaign spent $15 to $34 where its plan had $4.17. The share of slow wins counted wins one each, and bids as money over the campaign's price, so it read a tenth where an impression counted as ten.
Bids are now counted in what the slow wins' own bids reserved. `SlowShareTest` failed first. Nothing changes where every impression counts as one, but just after an edit of the price.
That did not make the script pass. Its rush came before any win, and its control then failed too, so it has a second cause.

## Delays that vary

An independent tester, which was a model, showed with `money_spread_delays_defeat_pacing` that notices which take 20 to 180 s let 150 s of an hour cost $40, where the plan has $4.17. Every case above had nearly equal delays.

**Causes.**

1. The quickest notices set the front, so bids whose wins were on their way were judged as lost.
2. Before any win, ten open bids were to make all count as won. But that number was scaled by the money bid *before* them, which took in final losses and all bids of a ledger's first five seconds. This is the likely second cause of the multiplier's script and of the scatter at equal delays: it was traced in `simulate-delivery`, and the script passes now.

**The fix.** `SlowWins` replaces the front. It keeps each period's notices, and judges a period only once it is older than the longest recent delay, with a margin for their spread and for sparse wins (`NoticeDelays`).
While the oldest bids go on winning, that age grows faster than they do, so nothing is judged and every bid counts as won. The later periods are expected to win the judged share, less what they have won so far. When an eighth of the wins come for periods that were already judged, the measure starts again.

| Furthest ahead, % of the budget; all won, 12 bidders, worst of seeds 7 to 9 | An hour, before | After | Ten minutes, before | After |
|---|---|---|---|---|
| After 100 s | 4.0 | 0.6 | 6.5 | 1.1 |
| After 114 to 126 s | 4.9 | 0.6 | 32.8 | 1.2 |
| After 30 to 90 s | 12.3 | 0.6 | 35.0 | 1.2 |
| After 20 to 180 s | 37.0 | 0.6 | 51.4 | 5.8 |
| After 15 s and an exponential 40 s | 10.1 | 1.6 | 35.0 | 10.3 |
| Prompt, and then after 20 to 180 s | 6.3 | 1.4 | | |
| After 0 to 280 s | 34.6 | 27.2 | 26.0 | 35.4 |

These are the cases `SPREAD_DELAYS` and `SPREAD_FLIGHTS`.

**What we got wrong.**

- The mean and 2.5 standard deviations judged too soon while the bidding sped up, since the quick wins of the new bids then outnumber the slow wins of the old.
- Leaving out prompt losses made every new bid count as won, and a flight whose losses come first delivered 91%.
- Waiting for four more wins made a short flight that wins a tenth miss its delivery test. It is two, which costs nothing on average over nine seeds.
- Judging nothing before the fourth slow win would have let two strays hold a campaign back for two windows. A few delays now only double the wait.

**Not solved.** Delays that start at zero give a new campaign a few prompt wins among slow ones, which is the open case above. With 0 to 280 s it bids most of its overshoot in its first 35 s, before a second slow win has come.
Two groups of delays with a long gap between them look like the first group alone until the second comes.

**Tests.** `PacingTest.delaysThatVaryStartNoRush`, `aShortFlightWhoseDelaysVaryIsSpreadAndDelivered` and `SlowShareTest`. The two scripts cost $4.76 and $4.78.

**Cost.** No format. Over the three seeds, flights with slow wins deliver within 1.2% of their budgets of what they did. One that wins a fifth, and hears of wins and final losses after 20 to 180 s, delivers 51% where it delivered 58%.
An hour's plan that wins a fifth and then meets such delays falls 6% behind for a while, where it fell 1%. A 400 s flight that wins half and hears after three minutes runs up to 12% ahead, where it ran 3%.
The tester saw a 400 s flight that wins a tenth, and hears after 20 s, deliver 13% less than the release in one run. That remains: until its first wins it can't be told from one that wins every bid, and only what it bids in its first 80 s can be bid again.
