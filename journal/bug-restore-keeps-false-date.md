# A restore kept its backup's false date, though it printed the right one

**Found by** an independent tester, a model.

**The promise.** The wall clocks set the ledger's time at `ledger restore` (`docs/ledger.md`), and the command says that the time counts on from the one that it prints.

**How it showed.** `ops_restore_keeps_false_date.py` repeats it. A backup was taken while the ledger was ten days ahead, and `confirm-time --back` then undid that date. It was restored under right clocks. The command printed a lost interval from 19 to 9 January, and said that the time counts on from the second. The ledger started on the 19th, and a campaign whose flight had a week left made no bid. A backup from after the going back gave the right time.

**Cause.** `EpochHandler.restore` restarts `WallClock` from the backup's time, and `WallClock.set` only moves forward.

**Relatives.** From the code, `LedgerClocksDisagree` fires, and another `confirm-time --back` ends it.

**Tried, and undone.** We first took the time back at the `Restore` entry. `OpenBidsAtRestoreTest` failed, as a slow clock then moved campaigns to its date.
We then let the first clocks that agree after a restore take it back, by the code of `confirm-time --back`. The script passed. But `ReleasedDataTest` restores backups of 2097 under today's clocks, and their rates' date and, in one run of two, a spend report then differed from the backup's.
A node is ready before those clocks are heard, so its answers could change a second later. And a restore under slow clocks would open past days that no operator had asked for.

**Fix.** A backup with a false date and a restore under slow clocks give the same input, so neither time is believed. If the first clocks that agree are over 10 s behind the backup, the shard waits as after a long outage.
`confirm-time --back` ends that, and so do clocks that are corrected to within 15 minutes after the backup. This was the tester's suggestion.
At first a backup of format 7 escaped this, as followers sent their first reports in its format. `ReleasedDataTest` caught that, and they now use the newest.

**Tests.** `FalseDateTest.aRestoreGrantsNothingOnItsBackupsFalseDateAndLeavesItOnceTheClocksAreConfirmed`. The script now confirms the time if the ledger asks for that, and `ops_restore_on_slow_clock_opens_budget` corrects its clock. `ReleasedDataTest` expects the wait, compares all, confirms the time, and awaits readiness.

**Cost.** A restore under slow clocks no longer bids at once. A node may be ready for a moment before it hears the clocks, while bidding is still stopped.
