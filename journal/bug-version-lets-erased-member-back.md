# A version did not keep an erased member out of a live audience

The author of [the fix for fences](bug-late-addition-revives-erased-user.md) saw it by reading, and an independent tester, which was a model, showed it. A renewal with `If-Match` and no fence was held up while one of its members was erased. It got 200, and that user was targeted again (`users_late_addition_with_version_revives_member`). An upload gets 412.

**Cause.** The books don't hold a live audience's members, so no erasure changed its version.

| Option | Verdict |
|---|---|
| Raise the version if the user is in the sample that tells the size | It is right only up to 256 members |
| Refuse a call with a version and no fence if one of its users was erased after that version was set | Reading again gives the same version, so a user who consents again would keep the whole file out for good |
| Put the count of edits in a live audience's ETag, and use it as a fence | It misses a caller who sends the body's `version` |
| **Refuse such a call, and let the refusal raise the version** | Chosen. We had thought that it needs a new mark for each version, but only the present version can pass, and the audience's mark for fences already is its mark |

**Fix.** `AddToAudience` says that its version is its only condition. The books then compare each user's erasure with the audience's mark. The route sends any page with such a user first, so a refused file adds nobody.

**Tests.** `LiveAudiencesTest.anAdditionThatNamesOnlyAVersionIsStaleIfOneOfItsUsersWasErasedSince`, and the script.

**Cost.** One look-up for each id at the node, and for such a call one more in the books, if anybody was erased since the version was set. A caller who adds a user that has consented again gets one 412. The raised version also refuses other callers' older fences once. Erasures from before format 10 have no mark, and don't count.
