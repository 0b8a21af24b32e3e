# After any outage, a range of wins that has expired gets 200 and a short list

**Found by** an independent tester, a model. The refusal is new since 996f03a2, which never refused this call.

**Promise.** A `from` or `day` whose wins may have begun to expire gets 410 ([finance](../docs/finance.md#the-win-log)), and never a short total (F8).

**How it showed.** In `ops_outage_hides_expired_wins`, the fleet is down for three hours. Of 21 later wins, 20 pass `win_retention`. `GET /v1/wins?from=` with the first one's time then got 200 and one win, in both runs. With no outage it got 410.

**Cause.** `HostedShard.winsExpiredUntilMillis` takes the date of the first kept block, and adds a minute. Blocks are dated by `reachedWallMillis`, which stands still while a shard has no leader, and goes on from the backup after a restore.
So it trails the bids' times by all of the ledger's outages together, for good. Ranges that start within that much of the edge pass the check.

**Relatives.** From reading, `spend reconcile --from` then calls charged wins `not_logged`, and a report by time zone is short again after `win_retention` is raised. A date's margin for UTC+14, since removed, hid outages of up to 14 hours in all, for a campaign in UTC.

**Fix.** The bound adds the books' present lead of `wallMillis` over `reachedWallMillis`. The first kept win's own time would not do, as a spooled win can be far older than those logged before it.

**Tests.** That script, which now passes. There is no unit test.

**Cost.** Outages since the oldest kept block count too, so a range that starts within their length of it may be refused though it is whole.
