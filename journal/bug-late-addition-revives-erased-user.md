# A late addition brought an erased user back

An independent tester, which was a model, held up a renewal that had a version and a fence, and erased one of its members meanwhile. The call got 200, and the erased user was targeted in 20 of 20 requests (`users_late_addition_revives_erased_member`).

**Cause.** An erasure raises the version of each uploaded list that has the user. The books don't hold a live audience's members, so its version stayed, and nothing compared the fence with the erasure. An upload with a fence and no version passed in the same way.

| Option | Verdict |
|---|---|
| Raise every live audience's version at each erasure | With erasures all day, no write that names a version would ever pass |
| Refuse any write whose fence is older than the last erasure | The same for fences |
| Go by the version, and leave out all who were erased since it was set | An addition changes no version, so a user who consents again could never be added |
| **Note each erasure's place among the edits, and leave out the users who were erased after the caller's fence** | Chosen. It refuses nothing |

**Fix.** From format 10, `Erasures.markOf` has that place, and `UserShard.withoutErased` filters each page of an addition or an upload. The books could filter an addition themselves, but an upload's pages carry no fence, and one rule serves both. Only a fence that the caller named counts. The one that a node assumes may be older than an erasure that the caller has seen confirmed.

**Test.** `LiveAudiencesTest.aWriteLeavesOutTheUsersWhoWereErasedAfterItsFence`, which includes a restart. The script now finds 0 of 20.

**Cost.** Each erasure takes about 35 more bytes of heap by count, and a few in a snapshot. A fenced write takes one look-up for each id. A call with a version and no fence is guarded only while its caller waits, as before.
