# A store that lost keys, or came back from an old dump, counts as whole

**Found by** independent testers, which were models, with `users_evicted_profiles_stay_lost`, `users_store_emptied_by_prefix` and `users_old_dump_brings_back_old_list`.

**How it showed.** After evictions, or `SCAN` and `UNLINK` of its keys, Redis was sealed as before, and capped and blocked users got bids. After a start from an old dump, a replaced block list was in force again for 20 s.

**Causes.** A user with no key looks new, and the store took its token and progress to vanish with its profiles. Those two are rewritten several times a second, so they outlive both faults.
A new feeder also took the lists in force from the store's own catalog.

**Fix.** Before each seal, `LossCheck` compares the server's count of evictions with the one that the store has noted, and counts 512 canary keys, or 64 in each bucket of a cluster. A loss deletes the seal and the progress, which starts a rebuild.
If only some canaries are gone, the rebuild waits until none has gone for 3 s. At first an `allkeys-*` policy was refused even with no `maxmemory`. A reader, a model, saw that this stops a working fleet at its upgrade. Such a store evicts nothing, and the count of evictions catches a limit that comes and goes, so it is fed again.

A feeder falls back only to lists that this node last had in force, which it keeps in a file. The first version kept them in memory, and a tester showed with `users_restart_drops_old_list` that a restart then dropped the old list during a replacement. Its first batch sweeps no list, as an earlier feeder's seal may still vouch for it.

Keeping users in a fixed set of hashes, each with a generation, would be exact. It needs a new prefix, so every store would be rebuilt at the upgrade, which takes hours for a large one, and bidders of two releases could not share a store. We did not build it.

**Tests.** `LostKeysTest` on a real server, and `FeederTest`. They need the new code to compile, so only the scripts ran against the old. With the new rules taken out of a copy, the tests of those rules failed.

**Cost.** One script over 516 keys for each seal. A profiles node that starts on an empty disk while a replacement is loading leaves that audience out until it is loaded.

**Left open.** Canaries are a sample. By arithmetic, a deletion in random order takes about 0.2% of the profiles before it meets one, and the deletion of a few chosen profiles is never seen.
