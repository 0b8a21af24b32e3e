# A bidder that had been cut off bid at an old rate

**Found by** a tester, which was a model, in a recorded fault run. One of 3,338 bids in euros used the previous rate, 0.4 s after a partition ended. `money_healed_bidder_uses_old_rate` showed it after two of six partitions in one run, and none in another.

**Cause.** Rates come only with the first shard's permits, and a bidder keeps them through that shard's outage. If another shard's permit came first after a partition, it bid at the table from before.

**Fix.** The rates hold only while some shard's permits have run without a gap since the first shard's leader was last heard. Demanding the first shard's permit for every foreign bid would have been simpler, but would stop them all in its outage, which the manual promises not to do.

**Wrong guess.** Our first fix counted from the first shard's last *permit*, and the script still failed after two of six partitions. A majority's votes renew a permit with no word from the leader, and only the leader's reply has the rates. So the other shards were only half of the cause.

**Tests.** `PermitRunTest` has the rule. It tests a new class, so only the script, which is a race, could be seen to fail before the fix.

**Cost.** A bidder that loses all its permits while the first shard is down makes no foreign bid until that shard is back, as after a restart.
