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


## The fix, in format 9

The argument above stands, so the promise went. It was only the manual's: no ruling says that a raise must get through a stream of cuts, and one does say that no late write may loosen. Every attempt now keeps its fence, and a write that is overtaken 250 times, or for 10 s, gets 409 with the field.

The first attempt had failed because too much counted as loosening. So the rest is split. `name` and `labels` are parts that never loosen, and `end_time` is one that loosens only if it moves later. All three are in the outline, so the books merge them without parsing anything.

| Choice | Why |
|---|---|
| `name` and `labels` as two parts | As one, a rename that was planned on a lagging replica would put the old labels back |
| No marks for names | A mark only serves to refuse. A deletion still minds a rename, by the mark of the last change. So the cost is one mark a campaign, 8 bytes, and not two |
| The end's mark is stored as its lead over the rest's | Up to format 8 that is zero, so old pages need no conversion and keep their bytes |
| The number 4 on the wire still means all four parts | A write that was planned at format 8 can be logged at 9. Reading its `REST` narrowly would answer 200 and drop the rename. For the same reason its digest tells which rest it is of |
| The books check that a merged end follows the start, and that a flight has one | Two valid patches could otherwise make a campaign that neither was checked for |

We also made the books refuse an end whose time zone had changed since its plan, for fear of local times. The test showed that only a spreadsheet's cell can hold one, and files are planned after a catch-up, so that check went again.

**Other ways to keep out a cut.** Once the grace was gone we looked for every retry that a write which loosens nothing could meet, and found four. None had needed the grace to fail.

| The write | Was refused as stale by | Now |
|---|---|---|
| A pause that also names an unchanged other setting, as a form or a sheet does | Any change of the rest | After two such refusals it stops naming the rest. The rival has marked that already |
| The same as a `PUT`, by a token for some advertisers, of a campaign with audiences | Any change at all | It is merged like a patch of everything |
| A cut of a group with `if_daily_budget`, and a group's patch of the rest | Any change at all | It pins those parts, and not the version |
| A pause with `If-Match: *` | Any change at all | That asks only that the object exists |

**Cost.** A program that keeps writing a budget, even the same one, keeps out another's raise at a node whose round trip is longer than its gaps. So does one that keeps writing any other setting, for a change of targeting. A write that pauses and also loosens a contested part is refused whole.
Until `ledger upgrade`, names and the end are still part of the rest and there is no grace, so a stream of renames can keep out an early end, with 409. A pause or cut by itself gets through. Nodes of the last release still give their graces until they are replaced.

**Tests.** Both expected failures of `GivenUpEditsTest` are plain tests. `OvertakenWritesTest` has the table of streams, in which the rows that loosen now expect 409. The simulator's `LATE_EDITS` writes names and ends, and has three new mutants in place of the grace's.

**State.** Fixed.
