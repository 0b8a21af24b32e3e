# After a failover in the store's cluster, a bidder never connects again

**Found by** CI, where `ValkeyTest` failed now and then.

**How it showed.** After the test had killed a primary, it "waited 60 s in vain for once to bid". The replica had taken over.

**Wrong guess.** We took it for [the lost question](bug-store-restart-stops-capped-bids.md), and gave a copy of 996f03a2 a line that logs one. It logged none, even in the runs that failed.
A program that opened and closed a reader of a half-dead cluster 150 times under load did not hang either.

| Runs of 996f03a2, on four busy processors | Failed |
|---|---|
| The whole class | 0 of 10 |
| Its test of a cluster | 1 of 10, in the only run that closed its reader while requests were still asking |
| The same, closing after one failed probe in place of three | 2 of 7. These took stack dumps |

**Cause.** In both dumps the bidder's probe thread stood in `Valkey.close`, inside Lettuce 7.9.0's `shutdown`. Its timeout does not bound the wait, and the client went on dialling the dead node. We did not trace which of its futures is lost.
The profiles node closes its client in the same way.

The logs of those runs showed a second fault. The profiles node kept failing to connect to the dead primary a minute after it had been replaced, and started its feed again each time. By our reading, its sweep scans every primary that the cluster lists.

**Fix.** Closing waits a second at most, and then ends the client's threads. Nodes that the cluster has marked as failed are left out. The feed waits 10 s at most for any answer.

**Tests.** `ShutDownTest` closes a client that never finishes. `ValkeyTest` is unchanged, and passed ten runs of ten after the fix, five on Redis 7.0 and five on Valkey.

**Cost.** Up to a second more before such a reader is replaced.
