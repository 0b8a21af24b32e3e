# An import's preview left out what was being confirmed

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** A new campaign of $5,000,000 a day had no values. Of 700 changes, the last archived a campaign and could not be seen.

**Cause.** A dry run gave only a new campaign's id, and the page cut its table at 500 rows.

**Fix.** A dry run gives a new campaign's `terms`. Its lists and creatives are left out, or the answer would be as large as the file. The table has pages, under a count of the changes of each field.

**Tests.** `ConsoleStatesTest.anImportsPreviewShowsANewCampaignsAmounts` and `ConsoleStatesTest.everyChangeOfALongImportCanBeRead`, which failed first.

**Cost.** About 130 more bytes for each new campaign in a dry run's answer.
