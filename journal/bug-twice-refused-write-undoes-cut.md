# A write with no fence that was refused twice can undo a later cut

**Found by** readers of the journal and the docs, which were models. [Fences](fences.md#what-no-system-could-do) had called it unavoidable.

**Cause.** After two refusals a write overrides whatever is set in the next 0.25 s or more, so that no stream of edits can keep it out. Its sender may leave in that time, and a cut be confirmed.

| Attempt | Outcome |
|---|---|
| Drop the grace | Undone. All settings but status, budgets and price share one mark, so [idle renames kept out an early end](bug-equal-writes-keep-out-stop.md) |
| Mark single fields, and keep the grace only for a write that both cuts and loosens (ff2fc3f9) | Undone. A stream on the same field kept out a raise, and a narrowing of targeting, since any change of that counts as loosening. Two tests had been eased for it. A resume that also changed a field could still undo a pause |
| Keep those marks, and give every write its grace | Not kept. The bug stays for a stream on the same field, at the price of a format and more state |
| Let it override only writes that tightened nothing | Not built. A pause of a paused campaign tightens nothing, and is just what follows a resume that was given up |
| Answer 200, as if the write had come before the cut | Not built. The history would lack a confirmed write |
| Commit a write's cuts apart from its raises | Not built. An edit would be half made, and a `PUT` that pauses would get 503 |

**Why no fix keeps the promise.** The manual promises that no stream of edits keeps out a write whose sender waits. Take a stream that puts a cut between each of the node's looks at the sender and the commit that follows. The promise makes some try override such a cut.
Now let the sender leave just after the look of that try. The node and the books see the same until the commit, so that try overrides the cut here too, which is the bug.
Only the sender can say which it wants, and one that sends a fence is safe.

**Tests.** `GivenUpEditsTest.norDoesOneThatCommitsWithinItsGrace` is expected to fail. `noStreamOfCutsKeepsOutOneWhoseSenderWaits`, the table after it and `GroupsTest.noStreamOfCutsKeepsAWaitingCallersRaiseOut` hold the promise.

**A relative.** That table showed that real renames keep out a new `end_time` or targeting, as [they do in 996f03a2](bug-equal-writes-keep-out-stop.md). The books don't parse those settings, so they merge a patch of them only onto the ones that it was worked out from, and no grace covers that refusal.
Letting it override would undo confirmed edits of fields that it never named. The books would have to merge field by field, which was not attempted. `norDoesAStreamOfNewNames` is expected to fail.

**State.** Open.
