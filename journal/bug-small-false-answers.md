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

## Tried by another

A model that had not written the fixes tried three of the four on real processes of e0de861b. An old month's `limit` was not tried, since days expire only after 92 days of ledger time.

- **Bills.** Of 15 labels on a row that equalled the bids' sum, the ten that name a charge were listed, among them `Total (VAT)`, `Totalgebühren` and `Total 手数料`. Five were passed over as totals, one of them `Total + 20%`. A total of twice the sum was refused.
- **The funnel.** A restore lost a move east under an advertiser's budget, on three shards. The other campaigns showed `wrong_date` on all three, during the restore's wait and after it, and another advertiser's campaign did not.
- **Protobuf.** It sent 3,000 requests with up to 12 random bytes before or after a required `dsa`, in three layouts. No request in which a strict parse finds the `dsa` got a bid.

**Found.** Three of the 2,731 requests that a strict parse rejects got a bid. An example of field 201 is `eb2e94077d178522020803`. Each opens a group and ends it under another number, and a fixed-width field then swallows the tag of `dsa`. So the reader seems to take such a group as well formed, and never searches the bytes.
That was so. A group now ends only under its own number, and at most 100 nest, as in protobuf's own readers. `ProtobufPrivacyTest` has that example, which failed first.
