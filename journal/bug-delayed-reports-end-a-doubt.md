# Clock reports that waited through a second outage let an edit into an ended date

**Found by** a reader, which was a model, in what [an earlier fix](seeds-after-format-9.md#may-a-doubt-end-and-return-within-one-entry) had left. No seed has shown it.

**Promise.** A new budget applies from today on, and a win belongs to the day of its bid.

**How it showed.** The books doubt their date, and the replicas' reports of 23:59:00 are on their way when the leader freezes. It wakes at 00:00:10, logs a cut from $10 to $1, and then reads those reports. They end the doubt on the old date, which so gets the budget of $1. No later edit can reach that day.

**Cause.** `DateWait` holds edits and bids for up to 4 s after an outage, until the books agree with the leader's own count. It stood aside while the books doubted the date, since they then keep a budget waiting by themselves. But they can't tell an old report from a fresh one.

| Option | Verdict |
|---|---|
| The books judge a report's age | It needs a new replicated rule, and after an outage they have nothing to judge by. Not built |
| The leader drops reports that are behind its own count | A host that was suspended would never be heard again. Not built |
| Wait in a doubt only after an outage that this leader has lived through | It spares new leaders the wait. But a report can outlast an election in a socket, and go to the same node. Not built |
| **Wait whether or not the books doubt** | Built. It removes one condition, and changes no format and no rule of the books |

**Test.** `DateWaitTest.reportsThatEndADoubtAfterASecondOutageLetNoBidOrEditIntoTheEndedDate` failed first, with and without a boot. The simulator runs `DateWait`, but hands each report to the leader at once, so only this test has the delay.

**Cost.** While the ledger awaits the time, an edit in a new leader's first 4 s waits for their end. A stop and `ledger confirm-time` don't wait, and nothing is bid then anyway.

**Left.** A majority's reports that are delayed for over 4 s while the ledger runs are still taken for fresh, until the next ones come. `DateWaitTest` expects that to fail.
