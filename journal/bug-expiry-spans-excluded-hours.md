# A campaign buys an ad that may be shown in its excluded hours

**Found by** an independent tester, a model.

**Promise.** A campaign does not bid on an ad that, by `imp.exp`, may be shown outside its `hours_of_week` (W19, `docs/billing-windows.md`). `docs/exchanges.md` promises less, and judges only the latest moment.

**How it showed.** A campaign left out 05:00 to 09:00. Between 03:00 and 04:00 it bid on 37 of 40 imps with an `exp` of six hours, of which four are excluded. It bid on none with an `exp` of three hours. So a longer wait gets the bid that a shorter one is refused. The script is `auction_expiry_spans_excluded_hours`.

**Cause.** `Schedule.hasHours` looks only at the present hour and that of the latest showing.

**Relatives.** Pacing leaves out the time before the end of a campaign's hours by the same delay, and would have to follow a change.

**Suggested fix.** For `exp`, require every hour up to the latest showing, which is at most 25 bits. For `dt`, the two ends are enough. Otherwise make the two pages agree.

**State.** Open.
