# A shorter queue for a lasting overload

**Not merged.** [shorter-queues.patch](shorter-queues.patch) passes its unit tests, but our one measurement was too noisy to show a gain, or to show that no bid is late.

## The problem

A thread [sheds a queued request at an age of 45 ms](overload-rule.md), and its bids fall faster with the excess than the cost of refusing requires. We had written that a shorter limit buys no bids. A later study found otherwise: so long a queue keeps over a thousand sockets in flight, which makes every request dearer.
There a limit of 12 ms kept 78, 68 and 41% of the bids at 1, 1.3 and 1.6 times capacity, against 61, 41 and 23%. But it left none at twice capacity, and it cost pipelining clients half or more of theirs there.

## The design

The patch takes the gain only where the study saw one. It looks at the share of requests that were shed in each 100 ms.

| Load | Begins | Limit |
|---|---|---|
| Usual | When at most 5% were shed, or after a pause | 45 ms, so a passing pause sheds no more than before |
| Excess | After three periods of more | 12 ms |
| Swamped | After three periods of excess that shed 90% | 45 ms for 3 s, and then it tries the short one again |

A client that pipelines always has the long limit.

The study's other half serves the newest first and parks the rest unread. That keeps 76 to 80% of the bids at two and three times capacity, by holding clients back. It is not in the patch. It also parks the wins that share those connections, which [a kill then loses](first-write.md), so it needs a rule for them first.

## The measurement

One request thread with 40,000 campaigns met an open-loop client with 9,000 connections, which reset and redialled any that was silent for 80 ms. Another sent wins meanwhile. The bidder ran without the optimising compiler, as a local cluster does on four processors. The rule was switched on and off in one process, in turn, for 1.8 s at a time, and capacity was measured before each pair.

| Load | Bids, % of those at capacity: before | With the patch | Late %: before | With the patch |
|---|---|---|---|---|
| 1.0 | 75, 42, 73 | 82, 32, 61 | 0, 0, 0 | 0, 0, 0 |
| 1.3 | 86, 39, 96 | 71, 93, 72 | 0, 2.4, 0 | 0, 0, 0 |
| 1.6 | 47, 48, 47 | 48, 79, 37 | 0, 0, 0 | 0, 0, 0 |
| 2 | 22, 0, 11 | 70, 0, 25 | 0, 10, 0 | 0, 100, 0 |
| 3 | 0, 14, 1 | 6, 16, 8 | 20, 67, 26 | 8, 9, 0 |

Other tests shared the four processors, and **capacity itself moved between 10,000 and 29,000 a second** from one pair to the next. So these columns can't be told apart. A client that waited and never redialled gave the same picture.
All 12,000 wins were on record. The client saw up to 36 bids in a run after 80 ms, under both rules. It timed them on its own starved processors, so that shows neither that they left late nor that they did not.

Also, 53 requests were shed in 2 s at three tenths of capacity, after an overload had ended. That may be the noise, or naps of 10 ms may keep the short limit in force.

## What is needed

The same run on processors that do nothing else, with the kernel's receive times for the bids, and with TLS for the client that redials.
