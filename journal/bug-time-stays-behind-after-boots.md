# The ledger's time could stay seconds behind after boots

**Found by** the simulator, in about one of 25,000 fresh seeds. Nobody has shown it on real processes.

**How it showed.** The ledger's wall time was 11 to 27 s behind after all faults had been mended. A count that is over 10 s behind never catches up, and each machine that boots takes it over.

**Causes.** We printed every replica's count at each report. Each seed had its own way to a low count.

| Seed | Cause | Fix |
|---|---|---|
| 137575015552478 | Ledger time stands still in an outage, so two dead replicas still counted as heard. Their old counts outvoted the one that had counted the outage, and the brokers learnt that time and witnessed it after the next boot. | A gap in one replica's reports silences the counts from before it. |
| 198957404939783 | A count follows a wall clock back, but not below the books. After an outage of 9 s the books were that stale, so a clock that was 9 s slow took the count along. | Only after 10 s of steady reports. |
| 198957404891978 | A booted replica with a wrong clock counted from what it had seen of the books, which was 9 s old. | That may be 3 s old at most. |
| 214175638931084 | A booted replica counted from its wall clock, 7 s behind the books, and then was the only one not to boot. | It counts from no less than it has seen. |

Our first guess, a slow clock that is carried through the boots, fitted two of the four.

**Tests.** `FailedSeedsTest.theLedgersTimeCatchesUpAfterBoots` has the seeds, and `WrongClockTest` a case for each.

**Cost.** A byte in each report, `FRESH_COUNTS`, which switches these rules on. A count that is taken from the books is still up to 3 s behind, so many boots on wrong clocks can add that up.
