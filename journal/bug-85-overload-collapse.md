# Past its limit, a bidder answered everything late

[Withheld no-bids](shorter-queues.md) have since replaced this fix.

**Found by** the project's own benchmarks.

**How it showed.** At 2.2 times its capacity a bidder answered 40% late, with a twenty-fifth of its bids. A cold one answered 26% late.

**Cause.** Requests were [answered in order](overload-rule.md). Once reading and refusing them fills the thread, the queue grows until the clients run out of connections. With a large pool, every request then waits past its `tmax`.

**Fix.** A turn that finds 64 or more sockets, a whole `default_tmax` after the poll before, sets them all aside. They keep their dates, and cost no system call. New requests go first, and one old one is answered for every ten.
An earlier attempt set requests aside while they could still be answered in time, and made a passing excess late. This one waits until the queue is past saving.

**Measured** with an open-loop generator over 12,000 connections, against one thread that shared its processor with three busy loops. It could bid on about 20,000 requests a second. These are single runs of 2 s on a busy machine, in answers a second.

| Offered | Before: on time | Bids | Late | After: on time | Bids | Late |
|---|---|---|---|---|---|---|
| 20,000 | 19,900 | 18,900 | 0 | 20,100 | 19,800 | 0 |
| 30,000 | 29,600 | 3,600 | 0 | 29,300 | 4,700 | 0 |
| 40,000 | 2,700 | 0 | 26,500 | 33,600 | 1,500 | 4,100 |
| 50,000 | 0 | 0 | 29,700 | 32,600 | 5,600 | 3,700 |
| 60,000 | 0 | 0 | 31,800 | 34,100 | 5,500 | 3,800 |

The generator had no free connection for the rest. So a tenth of the answers is late, where all were.

**What can't be had.** Bids still fall much faster than the excess grows. A refusal costs about 0.6 of a bid, nearly all in the kernel, so at 1.6 times its capacity a thread that answers everything has no time left to bid.
Every bid beyond that is paid for with requests that get no timely answer. With 2,000 connections the queue stays just under `tmax`, and the thread answers 32,000 a second on time with no bid.
We tried setting a queue aside at 45 ms, when it can get no more bids. That pool then had 8,000 bids a second, but only 20,000 timely answers, and 2,200 late ones where there had been none. Exchanges throttle for those, so it was not kept.

**A cold start.** We guessed that the warm-up's limit of 4.4 s was the cause, as a bidder on one processor had rehearsed as few as 61 bids by then. But four such starts, at 15,000 and 50,000 requests a second, had no late answer, and did no worse on the whole than four that rehearsed in full.
Those took 3-6 s longer to be ready, so the limit stays. That was with one campaign and this fix. The 26% was not reproduced, and neither were the full-size runs, whose generators were cold too.

**Tests.** `HttpListenerTest.aQueueThatNobodyWaitsForGivesWayToNewRequestsAndKeepsItsAge`, which fails with the rule off. `KnownIssuesTest.moreThanAThreadCanRefuseIsAnsweredInTime` shows what is open.

**Cost.** A comparison for each turn. A win that shares a connection with bid requests is set aside with them.
