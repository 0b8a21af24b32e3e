# A write with no fence that was refused twice could undo a later cut

**Found by** readers of the journal and the docs, which were models. [Fences](fences.md#what-no-system-could-do) had called it unavoidable.

**Cause.** After two refusals a write overrode whatever was set in the next 0.25 s or more, so that no stream of edits could keep it out. Its sender could leave in that time, and a cut be confirmed.

**Fix.** The grace is gone, for campaigns and groups. The old argument holds: under an endless stream, such a write either never commits or overrides a cut. So two promises conflict, and one had to go. The manual's "no stream of edits keeps it out" is withdrawn, and the write gets 503 after 20 s.
What outranks it is the fifth promise, that a cut stops the bidding, and its ruling on late writes: one without a fence, whose sender had gone when a frozen node woke, may loosen nothing. The grace ran on ledger time, which stands still while a leader is frozen. The rulings allow the docs no other exception that a system could avoid. The books still honour a grace in the entries of 0.3.0-beta.2.
We considered answering 200, as if the write had come just before the cut. But the history would then lack a confirmed write.

**Tests.** In `GivenUpEditsTest`, `oneThatIsHeldUpAfterManyRefusalsUndoesNoCut` no longer lets the grace run out, and failed first. `noStreamOfCutsKeepsOutOneWhoseSenderWaits` required the bug, and two tests replace it: the write is made in the first gap, and refused if there is none.

**Cost.** A raise fails while others set the same setting lower at least once in each of its round trips, for 20 s. A group's gives up after 50 tries.
