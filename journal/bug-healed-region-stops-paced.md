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

## The fix

The case `LATE_BURSTS` showed the same stop for a held exchange and for a dead bidder's spool, and also at 50% won. It had three more causes than the account names.

- The pacer now judges periods as time passes, and not only at a win.
- `WinBurst` sees six or more slow wins that come close together and then stop. Their periods have had their wins, so they are judged at once, up to the newest of them. Later periods still wait for the longest delay, so an exchange that always sends in batches starts no rush (`BATCHES`).
- After a burst, the measured slow share was expected of bids that had already had prompt wins. The awaited money is now also bounded by the share of all wins, less those that have come.
- In a campaign's first ten minutes, a burst of over a tenth of its wins ended the trust of `SlowNotices`. Wins of a burst that is over no longer count there.

| Longest pause in the next 180 s; 10% won, 12 bidders, seed 7, a burst after 900 s | Before | After |
|---|---|---|
| Half of the wins held for 60 s | 177 s | 20 s |
| All held for 30 s | 179 s | 17 s |
| All held for 100 s | 179 s | 21 s |
| A spool that is 100 s old | 177 s | 26 s |

The script's longest gap is 7 s, and 8 s with `--late`, and it bids at its usual rate in every 10 s after the burst.

**What we got wrong.** Judging by time alone, with no margin once the wins stop, left pauses of up to 85 s: one period is a poor sample, and the gap since an earlier stray hid that the wins had stopped.
A straggler then cut a burst in two before it was seen to be over. Another started the measure again after it, as the burst's own wins still counted as unexpected.

**What remains.** Until a burst is over it looks like a leap in slow wins, so a pause of some seconds stays. A campaign that has seen under about 90 wins starts the measure at fewer than six late ones, and may then pause for about as long as they took.
With half of its wins held for 240 s, a campaign that wins a tenth really ran 3 to 4% ahead, and it pauses for minutes while it gives that back.

**Tests.** `PacingTest.aBurstOfLateWinsStopsNoCampaignForLong` failed first. `noticesThatComeInBatchesStartNoRush` passed before too, and guards the other side.

**Cost.** No format. Over seeds 7 to 9, `LEAPS`, `MOSTLY_LOST` and `SLOW_PRICES` run as far ahead as before. A ten-minute flight that wins a fifth, with a long tail of delays, runs up to 11% ahead where it ran 3%, and one that wins half and hears after three minutes delivers 70.6% where it delivered 72.5%.
