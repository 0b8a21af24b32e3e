# A campaign from another time zone spent past its order's daily budget

**Found by** an independent tester, which was a model, with `money_moved_member_escapes_order` and `money_zone_change_stops_order`.

**How it showed.** One `PATCH` gave a campaign an order of $10 a day and that order's zone. It was charged $100, and the order showed nothing spent. On two shards, the documented change of an order's zone instead left its member with no money, and no reason in its funnel.

**Cause.** A campaign keeps its date until its old day ends, but the rule for groups compared only the zones' names. The member spent on a date before the order's first, which has no budget. Where a group's write reached back to that date, it did so only in the member's shard, and no round divides a budget that some shard lacks.

**Fix.** From format 8 a member that has changed its zone is open only while its date is its group's. The calendar visits it at the group's midnight, since dates that agree at the joining can part later. A write that would leave an active campaign on another date is refused, and says when to try again. A new daily budget no longer reaches back to such a member's date, where a raise had also raised yesterday's. The upgrade closes members that had escaped.

| Option | Why not |
|---|---|
| Give the member's date the order's budget too | Two days' budgets are then spent at once, and today's cut does not bind it. |
| Only refuse | The dates can part hours after the write. |
| Only close | The operator gets 200, and a campaign that does not bid for up to a day. |
| Compare every member's date | After a false clock, a campaign can be ahead of its zone for weeks, and would stay closed. |

**Tests.** In `GroupTest`: `noWriteLeavesAnActiveMemberOnAnotherDateThanItsDailyBudget`, `aMovedMemberWaitsFromItsGroupsMidnightToItsOwn` and `theUpgradeStopsAMemberThatHadEscapedItsOrder`. All failed first. The simulator's campaigns now join from Chicago and London, and it has a mutant without the rule.

**Cost.** A moved member does not bid between the two zones' midnights, once. Some writes that were accepted get 400. A fleet has the bug until `ledger upgrade`.
