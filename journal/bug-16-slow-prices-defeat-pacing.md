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

The 4% that remains comes from the plan, which runs faster while it believes that few bids win. A flight of under four holds is not bounded at all, as it has no hold to spare.

**Tests.** `PacingTest.slowPricesStartNoRush`. The scripts give 0.5% and 0.7% of the budget.

**Cost.** No format. `SHORT_FLIGHTS`, `COLD_START` and `OUTAGE` moved by little. An exchange that never sends its multiplier keeps its campaigns up to one window's kept money behind their plans.

## What a second tester found

- **The fix starved campaigns whose final losses are slow** (`money_slow_losses_starve_plan`). I had left final losses out, and where every loss is told nothing lapses, so each open bid counted in full for good. Losses now count in the share that is older than a hold.
  In the new case `MOSTLY_LOST` such a campaign was 5.5% of its budget behind after 20 minutes, and now 0.7%. "Losses first" at 20% won goes 2.9% ahead, where it went 2.0.
- **"Whatever the delays" holds only at a steady win rate** (`money_new_slow_wins_rush`). A campaign that wins 2% must have fifty times its plan in open bids. If they all turn out to have won, and are told after three minutes, it is 90% of its budget ahead before any notice says so.
  Until then its notices differ from those of a campaign that has begun to lose everything in no way. Stopping whenever the wins stop would bound it, at a cost in delivery that was not measured. This is open.
