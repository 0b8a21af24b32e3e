# A campaign buys an ad that may be shown in its excluded hours

**Found by** an independent tester, a model.

**Promise.** A campaign does not bid on an ad that, by `imp.exp`, may be shown outside its `hours_of_week` (W19, `docs/billing-windows.md`). `docs/exchanges.md` promises less, and judges only the latest moment.

**How it showed.** A campaign left out 05:00 to 09:00. Between 03:00 and 04:00 it bid on 37 of 40 imps with an `exp` of six hours, of which four are excluded. It bid on none with an `exp` of three hours. So a longer wait gets the bid that a shorter one is refused. The script is `auction_expiry_spans_excluded_hours`.

**Cause.** `Schedule.hasHours` looks only at the present hour and that of the latest showing.

**Fix.** Every hour until `exp` must be the campaign's. It steps by half hours, as one zone moves its clocks by that much. A `dt` names one moment, so only that hour counts beside the bid's.

Pacing follows in `BiddingHours`. It hears one delay, and can't tell `dt` from `exp`, so it plans as for `exp`. The two differ only for a `dt` that lies beyond a whole excluded hour. The plan then leaves out some time in which the campaign could bid.

**Tests.** `BillingWindowsTest.noAdMayBeShownInAnExcludedHour`, which failed first, and `PlanTest.noBidIsPlannedWhoseAdMayBeShownInAnExcludedHour`.

**Cost.** A campaign whose hours come in runs shorter than an imp's `exp` never buys it. Up to 48 look-ups for a campaign with hours.
