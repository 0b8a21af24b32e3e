# Four small answers were guesses

Each of these had been left open by an earlier fix. They share a cause: where the code could not know, it answered as if it did. None needed a format.

## `spend reconcile` passed over `Total fees`

A label was a total if it *began* with a word for one. So a row of fees that equalled the bids' sum was dropped, and a bill of twice the wins' cost matched.

| Option | Verdict |
|---|---|
| Match the whole label against the old pattern | That pattern took any first word, so `Fees total` would still pass. And `Total (2 bids)` would be listed as a bid |
| List the words that make a charge | No such list is complete, and a missing word hides money |
| **Every word must be a known one** | Built, as `TotalLabel`. A missing word costs a line that is listed, which its reader can see through |

The same hole had a second form, which we found while writing the tests: a last row with no `bid_id` counted as a total whatever its other cells said, so `Fees,,1` passed. It is refused now. A subtotal that names a site, such as `Subtotal example.com`, is now listed as a difference.
Eight cases of `BillTest` failed first.

## Unparsable protobuf bytes hid a required disclosure

`Tree.holdsDsa` gave up at the first byte that it could not parse, and the field then counted as an exchange's own data.

| Option | Verdict |
|---|---|
| Refuse every unparsable field 201 of `Regs` | Exchanges may keep their own text under that number, and `foreignDataInAnEarlierExtensionIsOnlyUnreadable` requires a bid for it |
| Refuse if any byte equals the tag of `dsa` | That tag is a quotation mark, so all JSON text would get 400 |
| **Refuse if that tag is followed, anywhere, by the tag of `dsarequired`** | Built. The second is a backspace, which text does not have |

Foreign binary data that has both bytes gets 400, which is the safe side. Seven cases of `ProtobufPrivacyTest.norDoBytesBeforeItThatCannotBeParsed` failed first.

## A funnel named the wrong wait

A shard knows only that its group waits, and not why, so a member whose order waits for midnight was told to wait for a win window. The plan was to carry the reason in the rounds that divide a group's budget.
That would have changed two commands and a snapshot page for the sake of one sentence. Every ledger node has a replica of every shard, so `RestoreWaits` asks the shard that has the cause.
The script `admin_funnel_misnames_groups_lost_move` failed first, and `DeliveryTest.soIsTheWaitForAMoveThatARestoreLostInAnotherShard` came with the fix.

## An old month's `limit` was a lower bound

A month's limit is the sum of each day's greater of budget and charges. The monthly totals keep a group's daily budgets, but not its daily charges.

| Option | Verdict |
|---|---|
| Keep each day's charges | Exact. We estimate 190 more bytes on a row of about 80, for 25 months and every group, in every snapshot |
| Keep them only for days with a cut | A joining and a first budget also put a day over its budget, and no shard sees the whole group's charges |
| Null in every such month | Also takes the figure from months in which it is certain |
| **Null unless the charges fit within each day's budget** | Built |

Most groups that spend will show null there. `FinanceTest.anOldMonthsLimitIsNullWhereItsDaysAreNeededToTellIt` covers it.
Its first form failed for the wrong reason, before and after the fix: on two shards its win waited for a round that the test never ran.
