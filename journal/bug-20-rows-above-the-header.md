# An import skipped campaigns above a later header

**Found by** an independent tester, which was a model.

**How it showed.** An export that was sorted with its header among the rows lost every pause that sorted before `id`. A sheet with two tables lost the whole first one. Both imports exited 0.

**Cause.** The header is the row with the most known headings among the first 20, and all above it was taken for titles, unread.

**Fix.** A file has one header, so a second is refused, above or below the chosen one and under any separator. A row above the header is refused if its id cell names a stored campaign, or holds a valid id beside a status or an amount.

**What was rejected.** Counting filled cells fails both ways. It refuses the usual title `Advertiser,Acme`, and it misses `spring,` under `id,total_budget`, which removes a limit and looks just like a padded title.
Only the books can tell those apart, so the reader asks them. A row that creates a campaign needs an amount, which is the other half of the rule.

**Test.** `CsvTest.noCampaignIsSkippedAsATitle` and `titlesAreSkipped`.

**Cost.** Up to 19 look-ups a file. A title that is just a campaign's id, or reads `Total,5000` over `id,daily_budget`, is refused by its row number.
