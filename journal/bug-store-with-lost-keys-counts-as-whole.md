# A store that lost keys, or came back from an old dump, counts as whole

**Found by** independent testers, which were models, with `users_evicted_profiles_stay_lost`, `users_store_emptied_by_prefix` and `users_old_dump_brings_back_old_list`.

**How it showed.** After evictions, or `SCAN` and `UNLINK` of its keys, Redis was sealed as before, and capped and blocked users got bids. After a start from an old dump, a replaced block list was in force again for 20 s.

**Causes.** A user with no key looks new, and the store took its token and progress to vanish with its profiles. Those two are rewritten several times a second, so they outlive both faults.
A new feeder also took the lists in force from the store's own catalog.

**Fix.** Before each seal, `LossCheck` compares the server's count of evictions with the one that the store has noted, and counts 512 canary keys, or 64 in each bucket of a cluster. A loss deletes the seal and the progress, which starts a rebuild.
If only some canaries are gone, the rebuild waits until none has gone for 3 s. An `allkeys-*` policy is refused even with no `maxmemory`, as the manual of 996f03a2 promised, though its code fed such a store. For a while we fed it too, so that no fleet would stop at its upgrade, and eased `LostKeysTest` to match. That weakened U4, and is undone. The changelog has the step instead.

A feeder falls back only to lists that this node last had in force, which it keeps in a file. The first version kept them in memory, and a tester showed with `users_restart_drops_old_list` that a restart then dropped the old list during a replacement. Its first batch sweeps no list, as an earlier feeder's seal may still vouch for it.

Keeping users in a fixed set of hashes, each with a generation, would be exact. It needs a new prefix, so every store would be rebuilt at the upgrade, which takes hours for a large one, and bidders of two releases could not share a store. We did not build it.

**Tests.** `LostKeysTest` on a real server, and `FeederTest`. They need the new code to compile, so only the scripts ran against the old. With the new rules taken out of a copy, the tests of those rules failed.

**Cost.** One script over 516 keys for each seal. A profiles node that starts on an empty disk while a replacement is loading leaves that audience out until it is loaded.

## Single profiles

Canaries are a sample, so the deletion of a few chosen profiles was never seen. Now each write keeps a count of its bucket's profiles, in the same script. Before each seal that is compared with `DBSIZE`, or with the keys in the bucket's slot. A shortfall starts a rebuild, even if the lost profile has been written again.
A surplus is passed over, or another program's keys would start one rebuild after another. `theDeletionOfOneProfileStartsARebuild` was expected to fail, and passes.

**Cost.** One small script for each bucket and seal, and an `EXISTS` for each written profile. A store with no count is scanned once, at its upgrade or before a rebuild, and is unsealed meanwhile. We did not time that.

**Left open.** Each foreign key in a single server's database hides one loss. The seal stands from the deletion until the next batch, which is about 0.2 s.
