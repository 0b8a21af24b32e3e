# Single campaigns and models were not checked against the bidders' heaps

State: Fixed.

Only imports were [checked](default-heaps.md#the-refusal), and without the models. So one upload of ten million rows, or a script that wrote campaigns one by one, could end every bidder of a size, and end it again at each start.

`BidderRoom` now judges those too, and counts the models in every estimate. A model takes 24 bytes a row in its table and 8 while that is built, beside its stored bytes. Those figures are from the code, and were not measured. The old version counts too, since a bidder holds it until the new one is whole. `FullShardTest` failed first for both.

The estimate reads every shard of the node. A pause or a budget's cut skips it, so that it neither waits for another shard nor is refused for a longer name. So does an edit that does not grow, and a model that is no larger than the one that it replaces.

## What a second tester found

It was a model, and gave a real bidder 96 MiB, so that every growth was refused. Pauses, cuts, deletes, smaller models and keyed repeats got through. Three answers were wrong, and `FullShardTest` failed first for each.

| Edit | Got | Since |
|---|---|---|
| A first `end_time`, even one in the past | 507, as the time takes a few bytes | This fix for a single edit, and earlier for a file |
| A file's pause or cut that also sets a name or a label | 507 | Earlier |
| A single dry run of an edit that gets 507 | 200 | This fix for the heap, and earlier for a shard's limit |

A cut or an earlier end now counts for nothing if its offer grows by 16 bytes at most. Exempting every row that cuts would have been simpler, but a file that lowers each budget and adds long lists would then end the bidders.

A new block list or cap, and a first `start_time`, still get 507. A single pause is taken whatever comes with it. A shard at its own limit of 1 GiB should still refuse a first `end_time`, which we only read: that check is a replicated rule.
