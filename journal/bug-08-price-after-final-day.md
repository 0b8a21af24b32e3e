# A spooled price vanished once its day was final

**Found by** two independent testers, which were models.

**How it showed.** A win was notified at zero, and its price waited at a cut-off bidder until the day was final. The spool was then deleted, and the price was on no line and in no total.

**Cause.** A final day never changes, so the correction returned early, and the notice was still acknowledged.

**Fix.** The difference goes on the current day, flagged `correction` and `after_final_day`. What a price adds is written off, as a first notice would be. What it takes off a charge is credited to the advertiser, so that day's figures can be negative.
A day keeps such credits apart from its own totals. Otherwise they would free today's budget for money that an earlier day spent, and would trip the check that a correction takes back only what its day has.

**What was rejected.** Showing a lower price as a negative write-off: the sums would be right, but the advertiser would pay more than the exchange bills. Keeping a day open while a win may be corrected: one zero would keep it from being invoiced.

**Test.** `LastingWinsTest.whatAPriceAddsAfterItsDayIsFinalIsWrittenOffToday` and the next, and `AnyOrderTest`. The simulator required a price to correct its win only before the horizon. It now always does, and has a mutant for this rule.

**Cost.** Format 6. Readers of spend must allow for a negative amount, and readers of the win log for a correction on a later day than its win.
