# A rush just after midnight takes 2.7% of a paced budget

**Found by** the author of [another fix](bug-early-losses-stop-paced.md), a model, in the simulator. It was not shown on real processes. It breaks M42, which allows 1.5%.

**How it showed.** In `MIDNIGHT_RUSH` with notices after 1 s, the campaign that was busy in its last minute lost up to 2.7% to the rush, and 1.4% on average over twelve seeds.

**Cause.** A win of yesterday's bid is charged to yesterday, but its reserved money is counted as resolved today. So today's wins seemed to pay 3% of their bids, and the pacer let out six leads.
With the usual notices, a stray slow win hid that by ending the trust of `SlowNotices`.

**The fix.** Each replica notes how much of a day's resolved money was bid on another day, and the pacer leaves that out. The books count as before, so old entries replay as they did.
The same campaign now loses at most 0.8% on those seeds.

**What remains.** The note is in no snapshot, so a leader that has read one since those wins counts them as before.

**Test.** `PacingTest.yesterdaysWinsDoNotMakeTodaysLookCheap` runs `PROMPT_MIDNIGHT_RUSH` on three seeds that took 1.7 to 2.7%.

**Cost.** No format.
