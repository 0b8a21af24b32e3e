# A version does not keep an erased member out of a live audience

This bug is open. The author of [the fix for fences](bug-late-addition-revives-erased-user.md) saw it by reading, and an independent tester, which was a model, showed it. A renewal with `If-Match` and no fence was held up while one of its members was erased. It got 200, and that user was targeted again (`users_late_addition_with_version_revives_member`). An upload gets 412. A caller that sends a fence is safe.

**Cause.** The books don't hold a live audience's members, so no erasure changes its version.

| Option | Verdict |
|---|---|
| Raise the version if the user is in the sample that tells the size | It is right only up to 256 members |
| Refuse a call with a version and no fence if one of its users was erased after that version was set | Reading again gives the same version, so a user who consents again would keep the whole file out for good |
| The same, with the refusal raising the version | Not tried. It needs a mark for each version, and so a new rule of the books |
| Put the count of edits in a live audience's ETag, and use it as a fence | Not tried. It misses a caller who sends the body's `version` |
