# A bulk write ignored `If-None-Match: *`

**Found by** an independent tester, which was a model.

**How it showed.** `POST /v1/campaigns` with the header turned a campaign paused at $50 into one active at $5,000.

**Cause.** Only the single routes read conditions.

**Fix.** The header applies to every row, also when a row is planned again because its campaign was created meanwhile. A row that changes nothing passes, so the call is still safe to repeat. `If-Match` and other tags get 400, as a file has no version.

A relative was real too: `refuse_steep_raises` was checked only on the first plan. It is now checked on each. Before, a row that merged into a campaign that had just been cut was not even planned again.

**Test.** `BulkConditionsTest`.

**Cost.** A client that sent `If-Match` with a bulk edit, to no effect, now gets 400.
