# Bug 55: when a region's bidders were all gone, nothing paged

**Found by** an independent tester, which was a model, with `ops_dead_region_pages_nobody`.

**Cause.** The rules tested `== 0` on series that the bidders themselves export. A dead node has none, and an empty result is not zero.

**Fix.** `RegionNotBidding`, `ShardNotBidding` and `ShardWithoutLeader` start from what existed in the last hour, `unless` it works now. `WinsWaitingOnDisk` keeps a bidder's last value, since a dead bidder's spool matters most.

**Test.** The last case of `alerts-test.yaml`, in which no alert fired before.

**Cost.** A region that is retired pages for an hour unless it is silenced. After an hour these pages end by themselves, and `NodeDown` remains.
