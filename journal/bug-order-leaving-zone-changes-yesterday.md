# An order that leaves an eastern zone loses yesterday's budget

Found by an independent tester, a model. State: Fixed. It takes no fault.

**Promise.** G11: a group's daily budget applies from today on. G4, G7: its members' charges never pass it, and a late win that the day's free money does not cover is written off.

**How it showed.** In `money_order_leaving_zone_changes_yesterday`, an order in Tokyo spends its $1. After Tokyo's midnight, a `PUT` gives it a total budget in place of the daily one, and so names no `time_zone`. The day that had ended then showed its campaign's $100 as its budget, and a late win took its charges to $2. With the zone repeated, it stays at $1 of $1.

**Cause.** `GroupTable.set` dates the change by today in the group's new zone, here UTC, which is still on the date that Tokyo has ended. `GroupBook.set` then clears `dailyBudgetFrom` from that date on.

**Wrong guesses.** None.

**Relatives,** by reading. Any later edit that moves the group west within those hours does the same, even once the daily budget has been removed. So the manual's way of changing a group's zone puts the new budget on a date that its members have ended.

**Fix.** When a group changes its zone, `EndedDates` notes the dates that it ended there, with their budgets. No edit gives one of them more. A date that the group only skipped by moving east has not ended, nor has one whose midnight a correction of the time took back. The mirror of the bug went too: a removal that moved a group east left the old budget on its members' today.

**Rejected.** Never dating a change before the old zone's date. An order that is made in UTC on an American evening, and then given its zone and a daily budget, would have no limit until midnight.

**Tests.** Two in `GroupTest`, which failed first, and the script. The simulator has no check of this rule.

**Cost.** Format `ENDED_DATES`. Until the new zone's midnight, members on that date stay under the old budget, and a cut still lowers it. If the group has no budget left at all, shards keep their last shares of that date.
