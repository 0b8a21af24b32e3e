# The keyed repeat of an edit that was made got 412

**Found by** an independent tester, which was a model.

**How it showed.** A top-up with `If-Match` and a key was made, and someone edited the campaign. The repeat was told to redo the edit, and a client that obeyed topped up twice.

**Cause.** The node judged the edit against the latest campaign before the books had seen its key.

**Fix.** Before any refusal of a keyed edit that rests on the stored state, the node asks the books, through the log, whether they know the key. The question is a write that is always stale.
A read under the key would not do: the books would record it, and the next repeat of an edit that was refused would be told that it was made. The stale write needs no new format, and no link to the leader.

The lead about reordered fields was real as well. From format 6 a key goes by the sorted fields. Keys from before the upgrade are still known by the order in which they were sent.

**Test.** `KeyedRepeatsTest`.

**Cost.** A keyed edit that is refused takes one more commit.
