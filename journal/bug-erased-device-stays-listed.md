# An erased device's entries were hidden, and not deleted

State: Open.

**Found by** a reader, a model. It came with [our own fix](bug-one-device-is-several-users.md), and weakened U38.

**How it showed.** In `users_erased_device_stays_listed`, a list has `tv-x1`, and `TV-X1` is erased. The list kept the member, and the store its entries.

**Cause.** A list does not say what kind its ids are. So `tv-x1` may be that device, or another user's `buyeruid`, whose block and cap 996f03a2 lifted. We had spared the entry for that user's sake.

**Tried and undone.** c55f993e deleted the id's lower case and capitals too, and had bidders doubt a namesake. That [lifted other users' caps](bug-erasure-lifts-namesakes-cap.md), and took their places in lists, which is worse.

**Left open.** The script is expected to fail. The entries no longer count for the device, and go if it is erased in their spelling. By reading, an earlier bid in lower case that is billed after an erasure in capitals still counts. A fix needs lists that state their ids' kind. No hash can be found for a list's `ifa` in mixed case from another spelling (`UserHasherTest`).
