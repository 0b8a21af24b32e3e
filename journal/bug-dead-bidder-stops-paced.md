# One bidder's death stops a paced campaign at every other bidder for five minutes

**Found by** an independent tester, which was a model, with `money_dead_bidder_stops_paced`. It is a regression from b6e10370, caused by the fixes of [bug 16](bug-16-slow-prices-defeat-pacing.md), and breaks L2 and M41.

**How it showed.** One of three bidders was killed. An `even` campaign of $50 a day at a $40 CPM, which had made no bid yet, made none for 320 s.

**Cause.** What a dead bidder or broker had is held as if it had been bid. The pacer took those standing bids for bids that await slow wins, and so found the campaign past its lead.

**The fix.** Each replica notes that money by period (`Forfeits`, in no snapshot), and the pacer leaves it out of the open bids. The open bids are also never more than the day has bid. The books hold the money as before.

| Matches bid on, %; `DEAD_STANDING_BIDS`, 4 of 12 bidders dead, seed 7 | b6e10370 | Before | After |
|---|---|---|---|
| No bid yet | 100 | 2 | 100 |
| Prompt wins | 100 | 96 | 100 |
| Wins after 20 s | 100 | 67 | 100 |

**What we got wrong.** Dead brokers seemed harmless, as one in each region changed nothing for a young campaign. In a run that is not kept, 40 bidders lost both brokers of a region after 25 minutes, and the other regions then bid on 61 to 81%. They now bid on all.

**What remains.** A leader that has read a snapshot since the death doesn't know of it, and has only the bound of the day's bids.

**Test.** `PacingTest.whatDeadBiddersHadIsNotTakenForSlowWins`. The script bids on 8 of 8 matches.

**Cost.** No format. Real bids that a holder had not yet reported when it died are left out too, until their wins come.
