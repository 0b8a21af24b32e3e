# Writes that change nothing keep out the end of a flight

**Found by** an independent tester, a model. It is a regression, as 996f03a2 passes the script.

**Promise.** "A cut or a pause is never kept out" (`docs/admin-api.md`). [The removal of the grace](bug-twice-refused-write-undoes-cut.md) gives its only cost as a raise that fails while others set the same setting lower.

**How it showed.** In `edits_equal_writes_keep_out_stop`, a program keeps sending the leader the name that a campaign already has. At a node 0.1 s away, a patch that puts `end_time` in the past got 503 after 20 s, in two runs of two. It takes 0.4 s in the control, and 1.3 s with 996f03a2.
A patch that pauses and renames an order gets through by chance. It took 2.2 s in that script, and got 503 after 24 s beside real renames. A raise also got 503 beside patches of the unchanged budget.

**Cause.** Every change of `REST` counts as loosening, and a write marks each part that it names, even with an equal value. So every try is fenced, though no other write has cut anything.

**Relatives.** Beside real renames of a campaign, 996f03a2 too refuses its new `end_time` or targeting after 20 s.

**Fix.** The change that caused it is undone, so [the older bug](bug-twice-refused-write-undoes-cut.md) is open again.

**Test.** `GivenUpEditsTest.noStreamOfCutsKeepsOutOneWhoseSenderWaits` is back.
