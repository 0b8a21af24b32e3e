# After a rollback, the count of profiles misses deletions

State: Fixed.

Found by an independent tester, a model. It is a gap in 721cce3c. b3ad4fd6 has no count, and fails too.

**Promise.** U16, and docs/users.md: the node rebuilds a store if even one profile is gone.

**How it showed.** In `users_rollback_blinds_key_count`, the profiles node is upgraded, taken back to 996f03a2 while 100 users are listed, and upgraded again. A capped user's profile is then deleted. No rebuild followed, and the user got 39 of 40 bids past the cap.

**Cause.** The old release writes profiles and leaves `tl:count` alone. `ValkeyStore.countProfiles` counts only where that key is missing, and `LossCheck` passes over a surplus. So each profile that the old release added hides one loss.

**Relatives.** By reading, if the old release removed more profiles than it added, the second upgrade rebuilds a whole store.

**Fix.** A feeder that counts ends its progress in a second flag, and counts again where that is missing. The first flag would not do, as b3ad4fd6 writes it. `LostKeysTest.profilesAreCountedAgainAfterAnOlderReleaseHasFedTheStore` failed first.

**Cost.** One scan after each such upgrade.
