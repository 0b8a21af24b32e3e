# An erased device's entries were hidden, and not deleted

State: Fixed, for wins and for lists that state their ids' type.

**Found by** a reader, a model. It came with [our own fix](bug-one-device-is-several-users.md), and weakened U38.

**How it showed.** In `users_erased_device_stays_listed`, a list has `tv-x1`, and `TV-X1` is erased. The list kept the member, and the store its entries.

**Cause.** A list does not say what kind its ids are. So `tv-x1` may be that device, or another user's `buyeruid`, whose block and cap 996f03a2 lifted. We had spared the entry for that user's sake.

**Tried and undone.** c55f993e deleted the id's lower case and capitals too, and had bidders doubt a namesake. That [lifted other users' caps](bug-erasure-lifts-namesakes-cap.md), and took their places in lists, which is worse.

**Fix.** An upload can say `id_type=device` or `user`, and must if an id has a capital letter and is no UUID or hex number. Devices are filed under `UserHasher.hashOfDevice`, which every spelling already sought and erased, so bidders of the last release find them too, and no format was needed. That also ends the miss of a device that was listed in mixed case.

The wins of an `ifa` in lower case were filed under a hash that a `buyeruid` shares, and only hidden too. Moving them to the device's hash would stop them from counting for that `buyeruid`, which lifts a cap. They are now filed under both, as the wins of several `eids` are, so an erasure in any case takes them from both, even if they are billed afterwards. That costs such a device one more hash in its token, and a second profile.

**A list with no type** is still allowed if it is all in lower case, as those uploads worked before. Each such id stands for the device and for the user, and an erasure in another case ends only the device's part.

| Weighed on paper | Why not |
|---|---|
| Answer 409 to an erasure that can only hide such an entry | It changes the answer for lists that work as documented, and tells the caller who is listed. The books would also need each list's type, or a namesake in a list of users would get 409 for ever. |
| Leave hidden entries out of `members` | The old script would pass, and the hash would still be stored. |
| A hash that only users have | Each `buyeruid` would need a second look-up, and older bidders would miss it. So an `ifa` still matches the same text in a list of users. |

**Tests.** `UsersTest.anErasureInAnyCaseDeletesAListedDevice` and `anIdWhoseCapitalsMayMatterNeedsItsType`, `UserHasherTest.aDeviceThatIsListedInMixedCaseIsFoundInAnother` and `LookUpsTest.aDevicesWinsAreFiledWhereItsErasureAndEverySpellingFindThem`. The script now states its lists' types, and keeps the namesake in a list of users.

## Tried by another

A model that had not written the fix listed devices in lower and mixed case with `id_type=device`, and had them win. It asked for them and erased them in other cases, during the runs of [the second feed](second-feed.md#tried-by-another). Blocks, targeting, caps and `members` were all right. A win that is filed under two hashes counted once, also at a bidder of the last release.

It then tried to close the case of a list with no type, and changed nothing. Take two fleets that upload `kx7qa` and then erase `Kx7Qa`. In one it is a device, and in the other the two are different users. Their calls are the same bytes, so the ledger must do the same in both:

- To delete the hash lifts the second fleet's block, which `users_erasure_takes_other_user` shows.
- To answer 409 fails the second fleet's erasure, though it is complete, until somebody uploads that list again. It also breaks the promise that the answer does not tell who is listed.

Only the uploader can tell the two apart, and `id_type` is how it does.
