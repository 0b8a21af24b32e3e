# A short boot between `ledger init` and the first start could leave a shard without the time

**Found by** an independent tester, a model.

**Promise.** A boot between `init` and the first start counts as an outage (L26), and the ledger believes the wall clocks for one of up to 15 minutes (L29).

**How it showed.** `ops_boot_before_founding_loses_time` founds ledgers of three nodes after a boot of ten minutes, with every clock right. In 2 of 14 foundings on busy processors, a shard stayed at the time of `init` and waited for an operator. Two foundings outside the script did the same.
With no boot, all of nine had the right time. In one run of 996f03a2, a shard stayed 668 s behind and did not say so.

**Cause.** One shard's log showed it. `ClockReporter` sends the clocks of `init` until its own books have a time, so two replicas sent them again after the third had reported its new boot.
Those stale reports passed for two witnesses, and the third began to count from the time of `init`. When the other two then reported their boots, its count refuted their right clocks.

**Relatives.** `ledger restore` prepares a node in the same way. From reading, if two replicas take the stale time, the shard goes on with it and does not wait.

**Fix.** A report says whether its clocks were read before a boot, and such a one is ignored once the time is set. We first meant to tell them by a `seenMillis` of zero, but a restored node has seen its backup's time.

**Test.** `WrongClockTest.clocksFromBeforeABootThatAreReportedAgainAreNoWitnesses`, which was ten minutes behind without the fix.

**Cost.** A byte in each report, `FRESH_COUNTS`.

**After a restore.** A follower that restored a backup of format 7 sent its first reports in that format, which lacks the byte. A node that awaits its restore now writes the newest format. `ShardBooksTest` failed without that.
