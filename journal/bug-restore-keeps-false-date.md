# A restore keeps its backup's false date, though it prints the right one

**Found by** an independent tester, a model.

**State.** Open.

**The promise.** The wall clocks set the ledger's time at `ledger restore` (`docs/ledger.md`), and the command says that the time counts on from the one that it prints.

**How it showed.** `ops_restore_keeps_false_date.py` repeats it. A backup was taken while the ledger was ten days ahead, and `confirm-time --back` then undid that date. It was restored under right clocks. The command printed a lost interval from 19 to 9 January, and said that the time counts on from the second. The ledger started on the 19th, and a campaign whose flight had a week left made no bid. A backup from after the going back gave the right time.

**Cause.** `EpochHandler.restore` restarts `WallClock` from the backup's time, and `WallClock.set` only moves forward.

**Relatives.** From the code, `LedgerClocksDisagree` fires, and another `confirm-time --back` ends it.

**Suggested fix.** Have such a ledger await `confirm-time`, and have `ledger restore` say so when the backup's time is ahead of its clock.
