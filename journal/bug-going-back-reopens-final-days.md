# `confirm-time --back` reopens days that were reported as final

**Found by** an independent tester, a model.

**The promise.** A final day never changes. After more than a horizon on a false date, campaigns return to the day after the last final one (`docs/ledger.md`).

**How it showed.** `ops_going_back_reopens_final_days.py` repeats it. The ledger was confirmed three days ahead, from 9 to 12 January. After the horizon, the 9th, 10th and 11th were reported as final. After `ledger confirm-time --back`, the 10th was no longer final and was charged $5, and the 11th got 404. With a false date one day ahead, no final line changed.

**Cause.** A skipped date has no `Day`. `CampaignHistory.add` shows it as final with the day before it, from `emptyDaysAfter`. `Days.dayToResume` and `newestRemoved` know only the days that the campaign had.

**Relatives.** These are from the code. `MonthlyTotals` has already counted the budgets of the skipped days, and counts them again when they end. `Chain.find` takes dates to be in order, so once a campaign is edited on the real date, `/v1/changes?from=` with the false date misses the edits of that date.

**Fix.** From format 8 the books note when the wall clocks first set their time over 12 hours ahead. A date that is skipped after that is final with the day *after* it, since only then can no campaign return to it, and joins its month then too. 
Our first fix treated every skipped date so. `InvoiceTest` failed in CI, since that also delayed an invoice after a real outage, whose counted time can't be false.
Going by the ledger's running time, as the tester suggested, would never make them final after a real outage of that length.

**Tests.** `FalseDateTest.aSkippedDateIsFinalOnlyOnceNoCampaignCanReturnToIt`, which failed first, and `aMonthCountsASkippedDatesBudgetOnce`.

**Cost.** Format 8. On a ledger that has ever made such a leap, the empty days of an outage are final a day later.

**Left.** Dates that were skipped with no noted leap were [mended later](bug-going-back-reopens-unnoted-leap.md). The order of dates that `/v1/changes?from=` relies on.
