# An expired idempotency key still drops an upload or a table of rates

**Found by** an independent tester, a model.

**Promise.** The ledger remembers keys for 10 minutes (`docs/admin-api.md`, A10). An answered upload is stored with its `ttl` (U27), and a table of rates lasts 96 hours from its last `PUT`, changed or not (`docs/currencies.md`).

**How it showed.** A job named its key after its content. It uploaded a blocked list with a `ttl` of 660 s, set the rates, and did both again 630 s later. Both calls got 200, and neither was made: the list had 30 s left, and the rates kept their `set_time`. The list then expired, and its user got 37 bids in 40 requests. If any campaign was edited just before the second run, both were renewed. The script is `admin_old_key_drops_renewal`, and waits for 11 minutes.

**Cause.** `RecentEdits` forgets old keys only in `once`, and `knows` does not look at their age. `UserRoutes.isRepeat` and `RateRoutes.isRepeat` ask `knows`, and then log nothing. So a key lasts until the first shard next has another edit, however long that takes.

**Relatives.** From reading: the removal of an audience or a model asks `knows` too.

**Fix.** `knows` ignores a key that `once` would forget. No log entry's rule asks it, so this needs no format.

**Tests.** `KeyedRepeatsTest.aKeyEndsOnTimeThoughNoOtherEditComes` failed first. The 11-minute script was not rerun with this fix.

**Cost.** None.
