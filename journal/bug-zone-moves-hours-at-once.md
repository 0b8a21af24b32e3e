# A new time zone moved a campaign's hours at once

**Found by** two independent testers, which were models, with `money_zone_moves_hours_at_once` and `auction_zone_moves_hours_at_once`.

**How it showed.** Two campaigns moved six hours east. Their day kept its end, but within 3 s the one inside its hours stopped and the other began.

**Cause.** Only the day's end waited. Bidders, the plan and the funnel all took the hours' zone from the campaign as edited.

**Fix.** The books remember the zone in which today began. Until the day ends, the definition that bidders get names that zone, and the plan and the funnel use it. Admins see the new one throughout.
At the old midnight a campaign that has hours is defined again. Bidders needed no change.

**Tests.** `MovedHoursTest`, whose two failed first.

**Cost.** Format 6. At that midnight the campaign misses the moment that bidders take to fetch a definition, as after any edit of its targeting.
