# An erased win stays under a second id when the first one's profile is lost

Found by an independent tester, a model. State: Open. It is a regression of c55f993e, as b3ad4fd6 passes. It lifts no cap.

**Promise.** U37 and U38: an erasure ends the counts of all earlier bids, and a store that was away is mended before it is used. docs/privacy.md: a win with several `eids` ids goes with the erasure of any of them.

**How it showed.** In `users_lost_profile_keeps_erased_win`, a capped win has two ids whose profiles lie on two servers of a cluster. The first id's server dies, that id is erased, and the server starts again empty. The user then gets 0 bids in 40 requests. If the server had saved its data, the user gets bids.

**Cause.** Only the erased profile's own links lead `Changes.followLinks` to the other ids. A rebuild writes over the profiles that are left, and `UserFeed` merely omits the win. So the second profile keeps it until it runs out.

**Relatives.** These are from reading. That profile also keeps a link with the erased id's hash. Any erasure that comes before a rebuild has reached its wins does the same, as does a failover to a replica that lacks the first profile.

**Suggested fix.** Have a rebuild drop the stored wins that have links, or have the feed name the other ids of each win that it omits.
