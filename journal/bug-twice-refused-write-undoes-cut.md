# A write with no fence that was refused twice could undo a later cut

**Found by** readers of the journal and the docs, which were models. [Fences](fences.md#what-no-system-could-do) had called it unavoidable.

**Cause.** After two refusals a write overrode whatever was set in the next 0.25 s or more, so that no stream of edits could keep it out. Its sender could leave in that time, and a cut be confirmed.

| Attempt | Outcome |
|---|---|
| Drop the grace | Undone. All settings but status, budgets and price share one mark, so [idle renames kept out an early end](bug-equal-writes-keep-out-stop.md) |
| Let it override only writes that tightened nothing | Not built. A pause of a paused campaign tightens nothing, and is just what follows a resume that was given up |
| Answer 200, as if the write had come before the cut | Not built. The history would lack a confirmed write |
| Commit a write's cuts apart from its raises | Not built. An edit would be half made, and a `PUT` that pauses would get 503 |
| **Mark fields, and keep the grace only for a write that also cuts** | Chosen |

**Fix.** From format 8, a single patch says which fields it sets. The books mark each, for as long as no write changes more of the rest than its name and labels. A refused write says which fields it may loosen, and only those fence it. A name, labels and a shorter flight loosen nothing.
So a write that only loosens needs no grace. A fence that the caller names is judged as before.

**Tests.** `GivenUpEditsTest.norDoesOneThatCommitsAtOnce` had been expected to fail. Two tables beside it cover the stops that must get through, and those that must stand, for campaigns and orders.
One test there and one in `GroupsTest` required a raise to override endless cuts, which is the bug. They now require it to be made in the first gap. The first also stays as it was, for format 7.

**Cost.** A write that only loosens gets 503 after 20 s, or 50 tries for a group, if others set that same field in each of its round trips. `PUT`s and imports set every field, and so does a real change of the rest. Any change of targeting or creatives counts as loosening.
A campaign that was renamed by a single patch keeps a small record until its rest next changes.

**Left open.** A write that both cuts and loosens, such as a `PUT` that pauses with an old budget, keeps its grace. It must either override a stream or be kept out by it, and a stop that can't be made is the worse fault. `norDoesOneThatAlsoCuts` is expected to fail. The rows of an import share a grace with their batch.
