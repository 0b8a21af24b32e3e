# A late or stale write replaces confirmed rates

**Found by** independent testers, which were models, with `admin_rates_fence_misses_restatement`, `ops_restore_reuses_rates_version` and `record_rates_refused_after_ten_seconds`.

**How it showed.** Stating the same rates again did not cancel a fenced write at a frozen node. After a restore, a version of the lost books matched a new table. With no majority, the refusal took 10 s.

**Cause.** One number was both the table's version and its mark. A version must stay when nothing changes and rise past a restore, and a mark must do the opposite. The route also read `If-Match` by itself, and caught up without the test for a majority.

**Fix.** From format 8 `RateEdits` keeps the mark apart, judges the fence in the books, and gives no version below the restore's least. The route uses the common reader of conditions and the quick test.

**Tests.** The rates' row in `WriteConditionsTest`, and `RatesTest.noVersionOfTheBooksThatARestoreLostIsGivenAgain`. Its first form tried one lost version and passed without the fix, so it now tries five.

**Cost.** Format 8.
