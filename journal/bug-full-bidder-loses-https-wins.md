# A full bidder lost most wins that came on new HTTPS connections

An independent tester, which was a model, found this with `wire_full_bidder_loses_https_wins`. A bidder with one processor and an RSA certificate was full of bid requests, and got 200 wins a second, each on a new connection. About 2,300 of 6,000 got on record. The others were closed in their handshakes, and a browser never retries.

## Cause

The handshake thread ran at a nice value of 10, which [we chose](shorter-queues.md#a-crowd-of-handshakes) so that a failover's crowd of handshakes sheds fewer requests. That gave it a tenth of a full processor, or about 75 handshakes a second. We had reckoned that enough for wins, and never measured it.
Two more things made it worse. There was one such thread for two request threads. And the limit of 10 s on a handshake ran while its hello waited for us, so we closed clients for our own delay.

## Options

| Option | Verdict |
|---|---|
| Never give way | It doubles what a failover sheds in its first second, from 23% to 50% by the earlier measurement. |
| Request threads sleep while hellos wait, as the tester suggested | Not built. The sleeping thread need not share a processor with the handshakes, so bids could be lost for nothing. |
| Raise the thread's priority again | Linux refuses that to an unprivileged process, for `nice` and for `SCHED_IDLE` alike. |
| **Two threads take turns at one loop** | Chosen. The one that gives way ends when a hello has waited 0.5 s, and its parent goes on at the usual priority until none has for 5 s. |

There is now a loop for each request thread, so handshakes can have half of a full bidder. That is stable, since fewer bids bring fewer wins, and the 60 requests behind a win cost more than its handshake. The 10 s run from our answer. Handshakes that end unfinished are counted, and have an alert.

## Tests and cost

`HandshakeCrowdTest.hellosThatHaveWaitedAreAnsweredAtTheWorkersPriority` reads the threads' nice values, and timed out before the fix. The script now has 6,000 of 6,000 wins on record, and 18,466 requests were served beside them.

A lasting flood of handshakes can now take half of a full bidder's time, where it took a tenth. A hello can't be told from one that brings a win, and wins come before bids. The effect on a failover over HTTPS was not measured.
