# A restore keeps its backup's false date, though it prints the right one

**Found by** an independent tester, a model.

**The promise.** The wall clocks set the ledger's time at `ledger restore` (`docs/ledger.md`), and the command says that the time counts on from the one that it prints.

**How it showed.** `ops_restore_keeps_false_date.py` repeats it. A backup was taken while the ledger was ten days ahead, and `confirm-time --back` then undid that date. It was restored under right clocks. The command printed a lost interval from 19 to 9 January, and said that the time counts on from the second. The ledger started on the 19th, and a campaign whose flight had a week left made no bid. A backup from after the going back gave the right time.

**Cause.** `EpochHandler.restore` restarts `WallClock` from the backup's time, and `WallClock.set` only moves forward.

**Relatives.** From the code, `LedgerClocksDisagree` fires, and another `confirm-time --back` ends it.

**Tried, and undone.** We first took the time back at the `Restore` entry. `OpenBidsAtRestoreTest` failed, as a slow clock then moved campaigns to its date.
We then let the first clocks that agree after a restore take it back, by the code of `confirm-time --back`. The script passed. But `ReleasedDataTest` restores backups of 2097 under today's clocks, and their rates' date and, in one run of two, a spend report then differed from the backup's.
A node is ready before those clocks are heard, so its answers could change a second later. And a restore under slow clocks would open past days that no operator had asked for.

**What is left to try.** The tester's suggestion: keep such a ledger unready until `confirm-time`, and have `ledger restore` say so. The script and `ReleasedDataTest` must then expect that wait.

**Test.** `FalseDateTest.aRestoreLeavesItsBackupsFalseDate` is expected to fail.

**State.** Open.
