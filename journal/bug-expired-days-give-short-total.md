# A report left out its expired days, and called the short total final

An independent tester, which was a model, found this with `money_expired_days_give_short_total`. A report for 5 to 11 January, asked for on 13 April, had half of what was charged, with 200 and `final: true`. `CampaignHistory.spend` moved `from` up to the first kept day in silence, and a monthly total stood in only for a whole month.

Such a report now gets 410 with the first date that is kept, as those from the win log already did. Refusing every old `from` would have broken the many programs that send `from=2000-01-01` to a young ledger. So `ExpiredDays` asks the monthly totals whether the advertisers in question spent anything in the months that would be short. That is by the month, so a range can be refused whose own expired days were empty. Months whose totals have expired too, after 25 months, still read as empty.

`KeptRecordsTest.aReportThatWouldLackExpiredDaysIsRefused` got 200 before. An older case there expected an empty answer for an expired month's days, and now expects 410. A report within the history pays one more look at the shard's settings.

A second tester, also a model, left `from` out. `to=2020-01-30&group_by=advertiser,month` still gave January's kept days as its total, and called it final. A grouped report with only `to` is now judged as if it began on the first day, and the same test shows it. An ungrouped one still lists the days that are kept, since each of its lines is whole.
