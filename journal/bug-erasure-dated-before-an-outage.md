# An erasure just after an outage missed a pixel that had waited

**Found by** a reader, which was a model, in [the fix for additions' dates](bug-additions-dated-before-an-outage.md), which had made it likelier. No record has shown it.

**Cause.** An erasure is dated up to 3 s past the books' time, and covers each pixel that was called by then. Just after an outage that time still lacks the outage. So a pixel that was called late in the outage, and still waited, was newer than an erasure that came after it, and the user joined the audience.

| Fix | Verdict |
|---|---|
| The leader holds erasures, as it does additions | The date is in the command by then |
| Date it by the node's own clock | One wrong clock would erase a user's future, as [it once did](bug-erasure-erases-nobody.md) |
| Erase again if the books have leapt by the time of the answer | The first erasure has spent the call's key, and moved its fence |
| **Wait up to 3 s for the books to come within 3 s of the node's clock** | Built. That clock only delays the erasure, and the books still date it |

**Test.** `UsersTest.anErasureJustAfterAnOutageCoversWhatWasSentDuringIt` fails without the wait. Its first version slept, and passed once only because its call began after the report. The fix was not tried on real processes.

**Cost.** At a node whose clock is over 3 s ahead, each erasure takes 3 s more. A node whose clock is slow by the outage's length does not wait, and is as it was.
