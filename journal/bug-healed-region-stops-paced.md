# When a cut-off region comes back, paced campaigns stop bidding everywhere for minutes

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** L6 (the other regions go on), M41 and M42 (with plenty of matches it keeps to its plan, and after an outage it spreads what is left), and the spirit of L5. It is not among the known issues. **A regression from b6e10370.**

**Trigger.** An ordinary fault. An `even` campaign ($350 over six hours) wins one bid in ten, with notices after 2.5 s. One of three regions is partitioned for 60 s and healed, and its bidder forwards the wins that it spooled.
An exchange that holds its notices back once, for 20 to 60 s, does the same (`--late`).

**Effect.** It bids normally through the cut. From the second of the heal it makes no bid in any region, with $316 of $350 free. No budget is passed and no win is lost.

| Run | Bids in each 10 s after the heal | Longest gap |
|---|---|---|
| b37adb33 | 0 | all of the 180 s that were watched |
| b37adb33, watched for longer | 0, and then about 5,000 | 300 s |
| b37adb33, `--late` | 0 | all of the 180 s |
| b37adb33, `--control` | about 1,100 | 4 s |
| b6e10370, with the cut | about 1,100 | 4 s |

In a separate run with four-hour plans, one delay of 20 or 30 s stopped campaigns that win 2 or 5% for about 300 s, and one that wins 20% for 160 s. On b6e10370 these bid on after the delay.

**Cause** (from reading; ad05450f added this class). Wins that took over 12.5 s count as slow, whoever delayed them. With about nine of them, `SlowWins.noteWin` calls `startAt` (books/state/SlowWins.java:124), which clears the judged sums.
`share` (line 64) is then 1, although minutes of prompt wins say 10%, so every open bid since the oldest slow win is expected to win. `Throttle.limit` (Throttle.java:142) sees the campaign far ahead and grants nothing.
Only a new win runs `judge` (WinTimes.java:38), and with no bids none comes. So it lasts until enough of the lost bids lapse, or the plan catches up.

**How often.** Three runs of three.

**Script.** `money_healed_region_stops_paced.py [--late]`, about 6 minutes.

**Fix.** None has been tried yet.
