# A restart of the profiles node drops the old list while the new one loads

**Found by** an independent tester, a model.

**The promise.** Each region goes on with the old list until it has all of the new one. In 996f03a2, `docs/users.md` made no exception for a restart.

**How it showed.** `users_restart_drops_old_list.py` repeats it. A block list was replaced by one of 1.5 million ids, and the profiles node was restarted cleanly beside an untouched Valkey. In the next 21 s the campaign that blocks the list made no bid, while a capped one made 206. On 996f03a2 they made 183 and 189. The processors were busy.

**Cause.** A feeder keeps only the lists that its own process last had in force, so that [an old dump](bug-store-with-lost-keys-counts-as-whole.md) brings none back. A new process had none.

**Relatives.** From the code, campaigns that target the audience stop too. A rolling upgrade makes such a restart in every region.

**Fix.** The node keeps the lists that it last put in force in its data folder, as `LastCatalog`. Trusting a server that has not restarted would miss a replica that took over.

**Tests.** `FeederTest`, and the script.

**Cost.** A synced write at each change of the lists.

**Left open.** A node has no such file on an empty disk, or at its first start on this release. An audience whose replacement is loading just then is left out until it is loaded.
