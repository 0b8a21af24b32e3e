# After a restore, timely wins got 410

**Found** by an independent tester, a model, in two ways: the ledger had had an outage since the backup, or the first leader's clock was two hours ahead. Another found two more: the horizon had been raised since the backup,
and a spooled win of a day that the backup lacked was written off on the wrong day.

**Cause.** A restore moved ledger time on by all the wall time since the backup, as one node read it. That is an upper bound on the lost stamps, but it also closed periods and moved the horizon, where a lower bound is needed.

**Fix.** Ledger time no longer jumps. It goes on from the backup's, as after an outage, and the horizon stands still during [the wait](bug-10-restore-forgets-open-bids.md). So each old bid has a whole window and horizon of running time, and no clock comes into it.
The jump had kept new stamps above old ones for holders that outlived a restore, and those [now stop](bug-04-holders-outlive-their-ledger.md).

The price is that old bids can carry stamps from the future. Each use of a stamp was read for that. Two needed a change: money that is kept for a correction would have waited for that stamp's period,
and a search of the win log took every row to be newer than its stamp.

The restore's wall time still names the epoch and starts the new ids, and is now the median of three replicas (`RestoreClock`).

**Tests.** `OpenBidsAtRestoreTest` and `RestoreClockTest`. `RESTORES` has outages and a wrong clock, and catches a mutant that jumps. `SnapshotTest` no longer asserts the jump, and another test shows that an older build's entry still makes it.
`ops_restore_after_outage`, `ops_restore_uses_old_horizon` and `ops_restore_writes_off_spool` pass. `ops_restore_one_wrong_clock` had to be changed to wait out the window before it bids again.

**Cost.** The books can't tell a lost bid's age. A win that was really late, or past the horizon, counts as timely if it comes during the wait. It is still charged only once, and within the budget.

## What the fix broke

A second tester, also a model, found a third use of a stamp from the future (`ops_restore_stretches_horizon`): the horizon was longer by the backup's age. A lost bid's notice now gets 410 a horizon after the restore.
Its win stays in the live bitmap until its stamp has passed, so a spooled copy is still known as a repeat. `theirHorizonCountsFromTheRestoreHoweverOldTheBackup` failed first.

**Open.** Seed 544 of `RESTORES`, one of 600, gives two bids one id after three restores. The simulator restores by its leader's clock alone, which may be the wrong one, where a node takes the median of three.
A fast clock would push the ids ahead, and two later restores would then both count on from there. That is a guess from reading, and it was not tried on real processes.
