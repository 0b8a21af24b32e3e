# A restore keeps its backup's false date, though it prints the right one

**Found by** an independent tester, a model.

**The promise.** The wall clocks set the ledger's time at `ledger restore` (`docs/ledger.md`), and the command says that the time counts on from the one that it prints.

**How it showed.** `ops_restore_keeps_false_date.py` repeats it. A backup was taken while the ledger was ten days ahead, and `confirm-time --back` then undid that date. It was restored under right clocks. The command printed a lost interval from 19 to 9 January, and said that the time counts on from the second. The ledger started on the 19th, and a campaign whose flight had a week left made no bid. A backup from after the going back gave the right time.

**Cause.** `EpochHandler.restore` restarts `WallClock` from the backup's time, and `WallClock.set` only moves forward.

**Relatives.** From the code, `LedgerClocksDisagree` fires, and another `confirm-time --back` ends it.

**Fix.** From format 8, the first clocks that agree after a restore take the time back too, by the code of `confirm-time --back`. Those are the times that the command printed. Waiting for a confirmation would contradict it, and it already believes clocks that are ahead.
Our first fix went back at the `Restore` entry. `OpenBidsAtRestoreTest` failed on that, and rightly: that entry has a later reading of the clocks, which no operator saw.

**Test.** `FalseDateTest.aRestoreLeavesItsBackupsFalseDate`, which failed first.

**Cost.** A restore under a majority of slow clocks now starts on their date, or on the day after the last final one, until `ledger confirm-time`.
