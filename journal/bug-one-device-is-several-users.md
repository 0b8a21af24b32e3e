# One device is several users, many are one, and an erasure takes another user

**Found by** independent testers, which were models, with `users_one_device_is_several_users`, `users_placeholder_ids_are_users` and `users_erasure_takes_other_user`. Another reversed two `eids` of one source, and so passed a cap.

**How it showed.** Blocks, caps and erasures missed a UUID without its hyphens, an id with a space after it, and an Android id in capitals. All devices with the `ifa` `null` or `[IFA]` were one user, and that hid their `buyeruid`. Erasing `Kx7Qa` lifted the block and cap of `kx7qa`.

**Cause.** Requests, lists and erasures each tidied an id in their own way, and an id had one hash.

**Fix.** `UserId` reads every id. An id is filed under one hash, and a bidder seeks it under those of all its spellings, and of all the ids of its `eids` source. One of them is always the hash that the last release took, so nothing stored is lost.

An erasure names only hashes that can be no other user's, and leaves an entry in each profile, which hides the older entries of the id's other spellings. One of those hashes stands for the id as a device's, in any case. So `Kx7Qa` erases the `ifa` `kx7qa` and spares that `buyeruid`.
Until `ledger upgrade` it names the lower case too, since older bidders know no such entry.

| Weighed on paper | Why not |
|---|---|
| One normal form, and one hash | Stored hashes can't be made again, so the release's lists of bare UUIDs would stop blocking. Old bidders would miss new wins during an upgrade. |
| No letter case in any id | Short or counted `buyeruid`s would merge. |
| An erasure that keeps the case | An `ifa` that was erased in capitals would still be targeted. |

**Wrong guess.** Seeking more spellings seemed to be enough. But the release may have erased a UUID with hyphens while a list had it without, and the new look-up would have found that user again. Hence every erasure leaves an entry, and a store that the release fed is given all erasures again.
The first version also let one `eids` id's erasure hide another's block.

**Tests.** `UserHasherTest`, `LookUpsTest`, `ProfileRulesTest` and `UsersTest.anErasureSparesTheIdThatDiffersInCase`. All but the last need the new interfaces, so the scripts are what fails on the old code.

**Cost.** A UUID takes two HMACs and two keys in a look-up, and another `ifa` up to five. In a cluster they lie on different servers, so a dead one affects more users. The speed was not measured. A store keeps up to four keys for each erased user, for good.

**Left open.** A list that has an `ifa` in mixed case, and that is no UUID, matches only requests in the same case. During an upgrade, old bidders miss what new nodes file for ids in braces, quotes or spaces.
