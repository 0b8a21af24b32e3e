# An overtaken import did not name its stale row

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** A colleague edited a campaign between the preview and the confirmation. The page said "1 row is stale", and the preview vanished.

**Cause.** The refusal lists the rows, but only the check showed that list.

**Fix.** A failed import shows its faults over its preview. Its button then checks the same file again, and does not send it.

**Tests.** `ConsoleStatesTest.anImportThatIsOvertakenNamesTheRowAndCanBeCheckedAgain`, which failed first.

**Cost.** None.
