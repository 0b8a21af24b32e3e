# A stale write got 200, and undid a confirmed one

**Found by** an independent tester, which was a model, in four forms. None needed a fault.

| How it showed | What the plan relied on, unchecked |
|---|---|
| A write under an old version put back an `end_time` or a name, in 24 of 24 tries | That it changed nothing. It equalled the lagging copy, so its conditions were never judged |
| A `PUT` lifted a rejection that had just been confirmed, and the ad bid again | The verdicts of the copy. It went to the books at any version |
| An import under `refuse_overtaken` overwrote a colleague's end and name | Its pins, which the books compared only for the status and the amounts |
| An order took a daily budget over a member in another time zone | The order's old zone, by which the other shards' members were judged |

**Cause.** A write is planned on the node's replica, which lags, and its command pinned only some of what the plan had read. The implicit fence hid that in most cases, but it includes the node's own answered writes, so it can be ahead of the copy.

**Fix.** A plan now has a `Basis`, and the books check it. [The decision](what-a-plan-relies-on.md) has the design. A `PUT` merges on the digest of the rest. A cut that is overtaken twice no longer loses the settings that it names, which was [a known issue](bug-overtaken-patch-loses-a-field.md).

Listing what plans read gave five more cases, which no tester had met.

- A sheet's local time was read in a zone that the campaign had since left.
- A new `min_bid_cpm` was judged against an old `bid_cpm`.
- A write that named a version which the copy lacked was not entitled to drop a verdict there, so it seemed to change nothing.
- A group's false `if_total_budget` was passed over in the same way as a stale version.
- `refuse_overtaken` missed a colleague who set a part to the value that it had.

**Tests.** `RacingWritesPropertyTest` races every field of `openapi.yaml` through two lagging nodes against a plain model. Before the fix it failed for campaigns, orders and advertisers, on its first seed. `OvertakenWritesTest` has the streams that a cut must get through, and both formats. The scripts are `money_stale_version_undoes_end_time`, `money_put_lifts_fresh_rejection`, `money_import_overwrites_overtaking_edit` and `money_order_budget_checked_in_old_zone`.

**Wrong guess.** We took local times to be valid in any write, and planned a check for groups. Only a sheet's cells have them.

**Cost.** A `PUT` or a replacing row takes one SHA-256 of its campaign, and a group's write logs the group that it saw, which is some 50 bytes. A `PUT` that meets a change of the rest is planned again, which takes one more commit.

Five nodes ran on three cores of a busy machine, twice with each build, in turn. The figures are noisy, and allow that imports are up to a third slower.

| Call | Before | After |
|---|---|---|
| Create 20,000 campaigns | 4.2 and 5.1 s | 4.9 and 4.8 s |
| Replace them, in the last three of four rounds | 1.6 to 2.8 s | 2.3 to 2.9 s |
| Patch their budgets | 1.0 to 1.8 s | 1.5 to 2.2 s |
| `PUT` a small campaign, and one of 3 MB | 0.10 s; 0.87 and 0.93 s | 0.10 s; 0.96 and 1.03 s |

A patching row was then encoded three times where it had been once. One of those has since been removed.
