# A filtered win-log cursor got 410 when it was ten minutes old

**Found by** an independent tester, which was a model, with `admin_fresh_cursor_refused`.

**Cause.** A cursor comes only with a line. Shards that were scanned after the last line kept their old place in it, and that place later expired.

**Fix.** The last line is held back until the scan ends, and its cursor has the later shards' ends. We left its own shard's place alone, so that with one shard a line's cursor is the same in every download.

**Test.** `FinanceTest.theLastCursorHasPassedAllThatTheFilterLeftOut`.

**Not solved.** A filter that matches nothing for all of `win_retention` gives no new cursor.

**Cost.** None.
