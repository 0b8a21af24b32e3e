# An `even` campaign runs 30% ahead when slow wins come in batches

**Found by** an independent tester, which was a model, with `money_batched_slow_wins_rush`. It is a regression from 2b11a53e, the fix of [a stop after late wins](bug-healed-region-stops-paced.md), and breaks M41.

**How it showed.** Five campaigns had $50 for an hour and won every bid. Notices were due after 20 to 200 s, and sent every 10 s. After 180 s the campaigns were 17 to 41% of their budgets ahead.

## Causes

1. Each batch passed for a burst that was over. So all periods up to its newest bid were judged, and bids whose wins were still to come counted as lost.
2. The pacer judged periods as time passed, and so took the gap between two batches for the end of the wins.

## The fix

- `SlowHabit` excuses a burst only if the campaign's wins were prompt until then. A second burst within ten minutes shows a habit, unless its bids are no newer than the first one's, as with two spools of one fault.
- Time alone judges periods only for a campaign whose wins are prompt. Any other is judged at its wins, as before 2b11a53e.
- [Trial bids](bug-early-losses-stop-paced.md) are at most 1.5% of what the day has left, where they were 2%.

| Furthest ahead, %; `SLOW_HABITS`, 240 s, means of seeds 7 to 10 | Parent of 2b11a53e | Before | After |
|---|---|---|---|
| An hour; 20 to 200 s, every 10 s | 1.0 | 34.8 | 1.1 |
| An hour; 0 to 240 s, every 30 s | 3.0 | 40.8 | 2.8 |
| An hour; a mean of 90 s, every 15 s | 5.0 | 21.4 | 5.9 |
| An hour; a fifth after 25 s, the rest after 180 s | 46.3 | 51.9 | 46.5 |
| An hour; a tenth prompt, the rest every 120 s | 67.4 | 67.3 | 68.1 |
| 20 hours; the first four of those | 0.7 to 1.4 | 1.9 to 2.8 | 1.5 to 1.8 |
| 20 hours; a tenth prompt | 5.8 | 5.9 | 5.7 |
| An hour; the first three, after a prompt first minute | 1.7 to 2.8 | 7.0 to 30.9 | 1.9 to 4.3 |

The third row varies by several points from seed to seed. What the plans of 20 hours have gained is their trial bids. A campaign that turns from prompt to batched has its first batch excused, which costs up to 1.5 points.

## What we got wrong

- The habit alone left the second row at 10%, because of the second cause.
- We then let time judge a campaign whose delays were all alike. But a new campaign makes its first bids within seconds, so its first batch has like delays too, and that row stayed at 4 to 7%.
- Expecting slow wins of bids that had had prompt ones, as before 2b11a53e, made no difference.

## Not solved

The fourth and fifth rows were as far ahead before 2b11a53e. Until its later wins come, such a campaign looks like one that wins a fifth or a tenth.
So does a ten-minute flight whose final losses come at once and its wins after a minute, which runs 66% ahead in `SPREAD_FLIGHTS` on all three builds. The README's known issue had smaller figures, and now has these.

**Tests.** `PacingTest.slowWinsThatAlwaysComeInClumpsAreNotTakenForOneBurst` has bounds that the old code misses, and expects those two rows to fail. `SlowHabitTest` has the rule.
`SlowShareTest.aBurstOfLateWinsIsJudgedWithoutAnotherWin` had no prompt win before its burst, which is just how a first batch looks. It now has one, with the same bound.

**Cost.** No format. A campaign whose wins were not prompt, or that meets a second fault within ten minutes, may again pause for minutes after a burst.
