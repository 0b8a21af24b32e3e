# A second outage during the wait for the time left the ledger 10 s behind

**Found by** seed 47015733, which [the seeds before 0.4.0](seeds-of-0.4.0.md#seed-47015733-the-product-was-wrong) trace.

**Promise.** The ledger's time takes in every outage, and a new budget applies from today on.

**Cause.** Books that await the time believe the wall clocks in the reports that they have. Ledger time leaves an outage out, so after one they take the old reports for fresh. If the first new report sets off that belief, its replica counts from the old time, and machines that have booted meanwhile take the time from it. After an outage of nearly 10 s they end up too far behind to follow their own clocks.

The seed has one way to set off the belief: the wait has run out, and the first report is of a replica that was not heard, and so shows no gap. Reading found a second. A report does show the gap, but the next one makes every replica known to have booted, which ends the wait at once.

| Option | Verdict |
|---|---|
| A replica that is far later than the believed reports stays lost | A new replicated rule. Not built |
| The leader first logs a report that shows the gap | It leaves the second way open. Not built |
| It logs no report until the old ones are silent | It adds 3 s to each election during the wait. Not built |
| It holds a report whose clock is far ahead of the old ones | A wrong clock looks the same, and might be needed for a majority. Not built |
| **It holds reports until it has a majority's, and logs first those that can show the gap** | Built, as `ClockBacklog`. If no such majority comes, they go once the old ones are silent |

The rule acts only if the books await the time when `DateWait` notes an outage, as it does in each new leader. Before an ordinary restart or election they don't, even if every machine has booted. It only delays reports and orders them, so it changes no format and no rule of the books, and can't put the time ahead.

**Cost.** After an outage during the wait, reports and their votes wait for a majority's. Replicas report at once to a new leader, and otherwise each second. If only a minority reports, they wait for up to 3 s of ledger time.

| Test | Without the rule | With it |
|---|---|---|
| Seed 47015733 | 10.5 s behind | Passes |
| `WrongClockTest.aCountThatBeganByReportsFromBeforeASecondOutageLeavesNoLag`, through the leader: both ways, after an election and after a freeze | 10.2 s behind in three of the four cases. The second way after a freeze passes | Within 1 s in all four |

Our first version of that test passed without the rule, since its wait had not quite run out and its outage was just over 10 s.

With the rule, no fresh seed failed: 100 of `WRONG_DATE` from 48000000, 20 of `ODD_MIDNIGHT` from 48200000, and 300 of `FAULTS` from 48100000, with two bidders and only `CRASH_ALL` and `RESTART_LEDGER`. A batch of 500 with any number of bidders ran out of time on a busy machine, and is not counted. So few seeds would seldom meet a fault that took 24,000 to find. The simulator still catches the 20 mutants of the leader's and the books' clocks that we ran.

**Left.** The leader can't tell that a report was itself on its way through the outage, so those still count towards the majority. We did not try the rule on real processes.
