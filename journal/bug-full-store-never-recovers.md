# A full store never recovers

**Found by** an independent tester, a model, with `users_full_store_never_recovers`.

**How it showed.** A list filled a Redis of 12 MB. A minute after its deletion the store had all its keys, and no capped campaign bid.

**Cause.** Each write began by setting the token, which a full server refuses. So the store could not even be opened, and the sweep never ran.

**Fix.** A full server allows all that follows a script's first `DEL`. The token, the state, and batches that add no win and no member go in that way. Any other batch is refused with the chain of tokens intact, and the feeder then applies only its erasures and the sweep, with no seal.
Opening the store again after each refusal would not do, since a new feeder keeps every list until its first write, and starts the sweep over.

**Tests.** `LostKeysTest.aFullStoreRefusesAdditionsAndCanStillBeOpenedAndSwept` on a real server, and `FeederFaultsTest.aFullStoreIsSweptButNeitherSealedNorMovedOn`. They need the new interface, so the script is what fails on the old code.

**Cost.** Erasures can take a store a little past its `maxmemory`. Capped campaigns still stop while it is full.
