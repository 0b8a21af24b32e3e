# After a long outage or a restore, every rebuild of a store lifts caps

**Found by** an independent tester, a model.

**The promise.** An empty store is rebuilt from the ledger with its counts, and a store that is emptied lifts no cap (`docs/users.md`).

**How it showed.** `ops_rebuild_after_outage_lifts_caps.py` repeats it. A ledger was down for two days, and `ledger confirm-time` started it again. All clocks were right from then on. A user filled a cap of 2 in 24 hours, about 160,000 other wins began the win log's second file, and the profiles node was restarted. She then got 39 bids of 40. With `--restore`, which restores a backup of two days before, she got 38. On a ledger that was never down she got none.

**Cause.** `ShardBooks.apply` dates the win log's blocks by `reachedWallMillis`, which counts only the time in which the ledger ran. `CappedWins.firstRow` compares those dates with `wallMillis`. The two drift apart for good, by each outage, the age of each restored backup, and each `confirm-time` forward. A rebuild starts that much too late, less a margin of one hour, and seals the store all the same. Once the gap passes the longest cap, it reads only the newest file, which holds an hour at most.

**Relatives.** From the code, a gap of a few hours loses the oldest hours of each cap, and downtime before `ledger upgrade` counts too. A profiles node without a `profile_store` rebuilds at every start, so an ordinary rolling restart is enough.

**Fix.** The hours are subtracted from `reachedWallMillis`. Running time never passes faster than real time, so that can only read too much.

**Test.** The script.

**Cost.** After an outage, a rebuild reads further back by its length.
