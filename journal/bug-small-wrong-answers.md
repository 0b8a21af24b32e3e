# Nine small wrong answers

**Found by** an independent tester, which was a model, with `admin_small_wrong_answers` and `auction_small_wrong_bids`.

| What | Outcome |
|---|---|
| A search for `case-a` also totalled `Case-A` | An id in its own case now fits better. `DeliveryTest.idsThatDifferInCaseAreNotTakenForOne` failed first |
| The funnel said `all_blocked` for segments that differ in case | Segment ids keep their case, as in matching. The same test |
| A native title beside `"img": ""` was answered with an image | Empty details no longer replace a sort. `MisshapenValuesTest.anEmptyImageDoesNotTurnATitleIntoOne` failed first |
| An empty `--advertiser`, and a name with a decomposed accent | Fixed with [bug 51](bug-51-empty-and-cut-reports.md) |
| `to` before `from` in `/v1/wins` | Gets 400 |
| A keyed repeat with its fields in another order | Fixed with bug 23 |
| One ad bids on every slot of a pod with `poddedupe` | Left. We read that field as the seller saying how it will thin out the bids, and not as a restriction on them |
| `crid` stays the same when `mimes`, `bitrate`, `linear` or `secure` is edited | Left. No bid states those, and the markup is as it was. To digest them would send every video back to review |
