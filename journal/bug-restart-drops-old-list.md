# A restart of the profiles node drops the old list while the new one loads

**Found by** an independent tester, a model.

**State.** Open.

**The promise.** Each region goes on with the old list until it has all of the new one. In 996f03a2, `docs/users.md` made no exception for a restart.

**How it showed.** `users_restart_drops_old_list.py` repeats it. A block list was replaced by one of 1.5 million ids, and the profiles node was restarted cleanly beside an untouched Valkey. In the next 21 s the campaign that blocks the list made no bid, while a capped one made 206. On 996f03a2 they made 183 and 189. The processors were busy.

**Cause.** A feeder keeps only the lists that its own process last had in force, so that [an old dump](bug-store-with-lost-keys-counts-as-whole.md) brings none back. A new process had none.

**Relatives.** From the code, campaigns that target the audience stop too. A rolling upgrade makes such a restart in every region.

**Suggested fix.** Keep the catalog in force in the node's data folder. Or believe the store's catalog while the server's `run_id` is the one that `LossCheck` noted.
