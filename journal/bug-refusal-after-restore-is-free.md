# After a restore, a refused win did not count against its budget

**Found** by a model that read the code, and reproduced in the books. An hour after the restore of a five-hour-old backup, three wins of $1 got 410, and the campaign was still granted all of its $10.

**Cause.** A lost bid's horizon counts from the restore, as its stamp may lie far ahead. `RefusedBills` still went by the stamp alone.

**Fix.** Every refusal of an earlier epoch's win counts, if the books have its campaign. Such a win can still go on record ahead of its stamp, from a spool or after a second restore. So every first record now takes a refusal back and replaces its note,
which would otherwise have let a repeat pass for a new win. The rule hangs on a new field of the restore's entry, so earlier restores replay as they did.

**Tests.** `OpenBidsAtRestoreTest.aWinThatIsRefusedAHorizonAfterTheRestoreCountsOnceAgainstItsBudget` failed first. `aRefusedWinThatASecondRestoreAcceptsCountsOnce` has the second way.

**Cost.** One look-up in the archive for each win from before a restore.
