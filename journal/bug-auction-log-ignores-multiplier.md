# The auction log's report shows $0.10 for $4 charged

**Found by** an independent tester, a model.

**How it showed.** Ten wins with a multiplier of 40 were reported as ten impressions. The script is `daily_log_report_ignores_multiplier`.

**Cause.** No line had the multiplier or the cost, so no query could do better.

**Fix.** A `win` line has the multiplier that was billed, unless it is 1, and the manual's query uses it.

**Test.** The system's `AuctionLogTest` runs the manual's queries on a win of 2.5 impressions.

**Cost.** One more field. Older lines stay as they were.
