# An erased win stays under a second id when the first one's profile is lost

Found by an independent tester, a model. State: Fixed. It was a regression of c55f993e, as b3ad4fd6 passes. It lifted no cap.

**Promise.** U37 and U38: an erasure ends the counts of all earlier bids, and a store that was away is mended before it is used. docs/privacy.md: a win with several `eids` ids goes with the erasure of any of them.

**How it showed.** In `users_lost_profile_keeps_erased_win`, a capped win has two ids whose profiles lie on two servers of a cluster. The first id's server dies, that id is erased, and the server starts again empty. The user then gets 0 bids in 40 requests. If the server had saved its data, the user gets bids.

**Cause.** Only the erased profile's own links lead `Changes.followLinks` to the other ids. A rebuild writes over the profiles that are left, and `UserFeed` merely omits the win. So the second profile keeps it until it runs out.

**Relatives.** These are from reading. That profile also keeps a link with the erased id's hash. Any erasure that comes before a rebuild has reached its wins does the same, as does a failover to a replica that lacks the first profile.

**Fix.** For each win with several ids that it omits, `UserFeed` now names the entries, links included, and `Changes` takes them out. They come with the rows that a store is fed again, so it is mended before its next seal. That also covers the relatives.

**Not taken.** A sweep that drops links to erased users would come hours after the seal, and could go only by dates, which mislead once the time has been taken back. Dropping stored wins at the start of a rebuild would lift caps whose wins are past `win_retention`.

**What is left.** By reading, a rebuild can't name a win that it does not read. One that is past `win_retention` or was lost in a restore, or is older than every present cap, stays under its other ids until it runs out, if the erased id's profile was lost too.

**Tests.** `FeederFaultsTest.anErasedWinLeavesItsOtherIdThoughTheErasedIdsProfileWasLost` was seen to fail without the change to `Changes`. Only the script covers `UserFeed`'s part. It now gets 35 bids in 40.

**Cost.** `Batch` ends in one more list, which older nodes pass over. A rebuild reads the profiles that such wins name.
