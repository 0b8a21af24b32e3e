# An erased device with capitals in its id keeps the count of an earlier bid

Found by an independent tester, a model. State: Open. It is a regression, as 996f03a2 passes.

**Promise.** U38: an erasure takes the user out of every list, and ends the counts of all earlier bids.

**How it showed.** In `users_erased_device_counts_earlier_bid`, the `ifa` `TV-X00400KM7PQ2` gets a bid under a cap of one. It is erased under that spelling, and the bid is then billed. The device got 0 of 40 bids afterwards. With the id in lower case it got 37.

**Cause.** A device's wins are filed under its id in lower case. From format 8, the erasure of an id that is no UUID or hex number spares that hash, which may be another user's `buyeruid`. So `Erasures.coversWin` lets the win into the store. The bidder hides only entries from before the erasure, and an entry has its notice's time, not its bid's.

**Relatives.** If a list has the id in lower case, as 996f03a2 required, the same erasure changes neither its `members` nor its version. An upload with an `If-Match` from before the erasure got 200, and the device was then targeted in 40 of 40 requests. docs/users.md says that a member's erasure changes the version.

**Suggested fix.** From format 8, file a device's wins under the hash that stands only for the device. Raise the version of each audience that lists any spelling which the erasure hides.
