# A killed bidder lost the wins of its last seconds

The 100 ms and the missing sync were later [closed](first-write.md).

**Found by** an independent tester, which was a model.

**How it showed.** With the broker down, 20 of 20 wins were lost when the bidder was killed 1.5 s after they came.

**Cause.** Nothing was written until a win had waited 2.5 to 7 s.

**Fix.** `RecentWins` hands each batch to a thread that appends it, as packed, to a page with no sync. A page goes once its wins are committed or spooled. The next start renames what is left into the spool. The simulator's disks do the same, so every crash there replays wins.

Pages were at first removed only in a tick. A kill just after a spool write then left two copies, and `ClaimSenderTest` showed the claims doubled. They now go as the write ends. A page that is only partly spooled can still repeat half a second of wins.

A memory-mapped ring written by the request threads would close the last 100 ms, but a full or stalled disk would then crash or stall the threads that bid. Even so a kill can come between the kernel's acknowledgement and the first write.

**Tests.** `SickDiskTest.aKillLosesNoWinThatWasTakenEvenIfSyncsAreSlow` and `NoticeCommitterTest.aWinOutlastsAKillFromTheTickThatTakesIt`.

**Cost.** One more thread for each shard, and an unsynced append for each batch. It was not timed. An older build passes over `*.recent` files.

## What the first fix missed

No pages are written while the spool is failing, and only a successful append ended that state. If the ledger took the refused wins from memory, none was tried until 2.5 s into the next outage. Another independent tester, also a model, killed a bidder in that time and lost 20 of 20 wins. It was the mistake of bug 26 in a second flag.

`PendingWins` now forgets a refusal once nothing is unsaved. Merely ignoring it while nothing is unsaved would have brought it back for the length of the next sync.

**Tests.** `SickDiskTest.aMendedDiskKeepsCopiesAgainThoughTheLedgerTookWhatItRefused`, and the script `spool_mended_disk_keeps_no_copies`.

## What can't be fixed

A win has arrived once the kernel holds it, and a kill can come before the process runs again. `wire_kill_at_arrival` shows that. Such a win has had no answer, so only its sender's retry can save it.
