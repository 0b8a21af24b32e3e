# A group's line showed a date whose sum it was not

**Found by** an independent tester, a model, with `record_group_day_mixes_two_dates`, `daily_default_spend_mislabels_days`.

**How it showed.** With campaigns on two dates, an advertiser's spend showed $7 for a date that was charged $2. After Berlin's midnight, the default report by advertiser showed $0.01 for a date that was charged $0.11.

**Cause.** Both summed each campaign's own current day. One labelled the sum with the latest date. In the other, a campaign dropped out of a date at its own midnight.

**Fix.** A group's own spend sums the latest of its members' dates. A grouped report first finds the dates that are current for any campaign of a line, and then sums each whole.

**Tests.** `FinanceTest.aLineThatNamesADateHasAllOfItAndNoMore` failed first.

**Cost.** A grouped report without dates scans the campaigns twice, and a group's spend reads its members twice while their dates differ. Neither was timed.
