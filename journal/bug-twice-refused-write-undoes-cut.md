# A write with no fence that was refused twice can undo a later cut

**Found by** readers of the journal and the docs, which were models. [Fences](fences.md#what-no-system-could-do) had called it unavoidable.

**Cause.** After two refusals a write overrode whatever was set in the next 0.25 s or more, so that no stream of edits could keep it out. Its sender could leave in that time, and a cut be confirmed.

**Tried, and undone.** We dropped the grace, and answered 503 after 20 s, believing that only a raise among endless cuts would suffer. That withdrew the promise that no stream of edits keeps a waiting sender out.
An independent tester, a model, then showed with `edits_equal_writes_keep_out_stop` that it cost far more. Writes that change nothing still leave marks, and the books count any change beyond status, budgets and price as loosening. So four to eight idle writes a second kept out an `end_time` in the past, and renames kept out a pause that came with a new name. A stop that can't be made is worse than this bug.
We also considered answering 200, as if the write had come just before the cut. But the history would then lack a confirmed write.

**What is left to try.** Let the grace override only the marks of writes that tightened nothing. The books would need a second mark for each part.

**Test.** `GivenUpEditsTest.norDoesOneThatCommitsWithinItsGrace` is expected to fail.

**State.** Open.
