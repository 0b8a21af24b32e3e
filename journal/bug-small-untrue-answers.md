# Seven answers said what was not so

**Found by** independent testers, which were models. The scripts are `user_money_blames_order_with_room`, `user_restore_calls_fresh_win_too_late`, `review_cookie_domain_that_browsers_refuse` and `admin_small_untrue_answers`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `/money` gave $49.49 as free, and the console blamed an order that had $197.95 | It took this shard's share for the order's limit | `free` counts the group's money in all shards, less leases and open bids | `DeliveryTest` |
| A win of 32 s was "past the horizon" | A campaign that a restore lost gets the same 410 | The header, `spend` and the runbook name both causes. `spend` says that the count is the whole fleet's | The script |
| `config check` passed a `cookie_domain` that browsers discard | Only its form was checked | It warns of a domain that misses a region's host, of a public suffix, and of none where regions' hosts differ and an exchange syncs. It is no error, since pixels may be served under another name | `ConfigCommandTest` |
| An unused total budget under one bid "is spent" | One sentence served both cases, for groups too | It "is less than the cost of one bid" | `DeliveryTest` |
| `/v1/changes` lacked a new campaign's price | A creation's record has only its budgets | `Creation` starts from today's campaign, and undoes each edit since | `ChangesTest` |
| A logged win lacked its exchange | The name came from the fleet file, which had lost it | It then comes from the win's token. A loss's token has none | `AuctionLinesTest` |
| A live audience's repeated `PUT` got 412 | Its version was checked before its settings | One that changes nothing is answered 200 under a stale version, and writes nothing | `LiveAudiencesTest` |

**What we tried.** New codes for a budget under one bid broke `GroupsTest`, which shows that a program may watch for `advertiser_total_budget_spent` on an empty balance. So only the words changed.

We weighed recording a creation's settings in the history. That needs a format, stores every ad once more, and does nothing for campaigns that exist. Undoing edits needs none of that, but must have every edit: where one has expired, or was made under 0.1.0, a creation still shows only its id and budgets.

**Cost.** `/v1/changes` has about six more lines for each creation, one of them with the creatives, and reads that campaign's edits twice. This was not timed at scale.

**Still so.** A live audience's `PUT` that changes nothing raises its version if its condition holds. It must be committed, to fence an earlier write that is late, and the books keep one mark for the fence and the version.
