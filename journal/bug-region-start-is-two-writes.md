# A region's start was two writes

**Found by** a review by a model, which showed it on one ledger node.

**How it showed.** A start that was repeated under its key ended a later drain. A start whose fence was older than the drain got 412, and the stopped region bid again all the same.

**Cause.** The route committed the start, and then a second command for the drain. That went only if the region was drained, so its key was often not on record, and its fence was judged after the first had been made.

**Fix.** From format 10 the start carries the number of the drain that it ends. The books judge the fence for both switches before they turn either. Before the upgrade there are still two commands, but the second always goes, which mends the repeat.

**Not chosen.** Copying two ready-made turns into the shard needs no format, and is atomic. But the books judge neither a fence nor a key for a copy, so the node would have had to, and a start would then have needed the leader.

**Tests.** Two in `StopSwitchTest`, which failed first, and `review_region_start_is_two_writes`.

**Cost.** Five bytes in a start. One that ends a drain saves a round of commits in every shard.
