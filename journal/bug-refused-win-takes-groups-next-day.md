# With two shards, refused wins of a final day took an order's new day

**Found by** an independent tester, which was a model, with `known_k9_refused_win_takes_groups_next_day`. An order's final day had left all its $20, and 20 wins of $1 then got 410. Only $10 counted against that day, and the rest against today, so the order bought half of what it could.

**Cause.** A shard knows only its own share of a group's day, and the other shard had been left the rest. A late win waits for a round in that case. A refused one did not, and fell back on today for good.

**Fix.** From `DEFERRED_REFUSALS`, a refused win that its campaign's own final day can cover is deferred with that day too, so the round moves the day's free money to its shard first.

**Test.** `FinalDaysTest.refusedWinsTakeWhatAllShardsLeftOfTheirGroupsDay` failed first.

**Cost.** Such a notice gets its 410 a round later, which is about a second.
