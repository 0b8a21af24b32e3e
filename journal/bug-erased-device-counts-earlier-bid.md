# An erased device with capitals in its id keeps the count of an earlier bid

Found by an independent tester, a model. It was a regression, as 996f03a2 passes.

**Promise.** U38: an erasure takes the user out of every list, and ends the counts of all earlier bids.

**How it showed.** In `users_erased_device_counts_earlier_bid`, the `ifa` `TV-X00400KM7PQ2` gets a bid under a cap of one. It is erased under that spelling, and the bid is then billed. The device got 0 of 40 bids afterwards. With the id in lower case it got 37.

**Cause.** A device's wins were filed under its id in lower case. From format 8, the erasure of an id that is no UUID or hex number spares that hash, which may be another user's `buyeruid`. So `Erasures.coversWin` let the win into the store. The bidder hides only entries from before the erasure, and an entry has its notice's time, not its bid's.

**Relatives.** If a list has the id in lower case, as 996f03a2 required, the same erasure changed neither its `members` nor its version. An upload with an `If-Match` from before the erasure got 200, and the device was then targeted in 40 of 40 requests. docs/users.md says that a member's erasure changes the version.

**Fix.** Once the first shard has format 8, a bidder files the wins of such an `ifa` under the hash that stands only for the device. Every spelling seeks that hash, and every spelling's erasure names it.
`Erase` also carries the spellings that it only hides. An audience that lists one gets a new version, and counts for the erasure's fence. Its `members` stays, since the entry still stands for a `buyeruid`.

**Not chosen.** Filing an `ifa` in lower case there too would stop its wins from counting for the same text as a `buyeruid`, which lifts a cap.

**Tests.** `LookUpsTest.aDevicesWinsAreFiledWhereItsErasureAndEverySpellingFindThem`, the test after it, and `UsersTest.anErasureChangesTheVersionOfAnAudienceThatHasTheDeviceInAnotherCase`. They were written with the fix, and not run without it. The script failed before.

**Cost.** Format 8: up to three more hashes in an `Erase`.

**Left open.** By reading: if requests have such an id in lower case, and it is erased with capitals, an earlier bid that is billed afterwards still counts. So does a bid from before the upgrade. Both only hold bids back, and the first is [since fixed](bug-erased-device-stays-listed.md).
