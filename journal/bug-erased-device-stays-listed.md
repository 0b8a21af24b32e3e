# An erased device's entries were hidden, and not deleted

**Found by** a reader, a model. It came with [our own fix](bug-one-device-is-several-users.md), and weakened U38.

**How it showed.** In `users_erased_device_stays_listed`, a list has `tv-x1`, and `TV-X1` is erased. The list kept the member, and the store its entries.

**Cause.** A list does not say what kind its ids are. So `tv-x1` may be that device, or another user's `buyeruid`, whose block and cap 996f03a2 lifted. We had spared the entry for that user's sake.

**Fix.** An erasure deletes the id's lower case and capitals too, and dates those 1 ms earlier than the rest. For an id in which case matters, a bidder also reads the profile of the device with that text. If that was erased later than the id itself, the id's entries went with somebody else's erasure. Its caps then count as full back to that date, and it is blocked by every older list. The catalog has each list's date for that, outside its digest.

**Not chosen.** Filing the entry again under a hash for buyers alone would still keep it. A flag in `Erasure` would change the log, the snapshots and both files of every profiles node.

**Tests.** The script failed before, and `users_erasure_takes_other_user` still passes. `UsersTest` had a test that the entry stays, which now requires that it goes. `LookUpsTest.aBuyerWhoseEntriesWentWithAnothersErasureIsNotTakenForNew` was written with the fix.

**Cost.** Such a namesake loses bids, and its places in targeted lists until they are uploaded again. An id in which case matters takes a second HMAC and key in each look-up. An erasure stores up to three more hashes.

**Left open.** Entries that an earlier build only hid stay so until the erasure is repeated. No hash can be found for a list's `ifa` in mixed case from another spelling (`UserHasherTest`), and the released manual asks for lower case there. In a cluster, the two profiles are written a moment apart, and erasures that are handed in after a restore come in any order. The namesake looks new in between.
