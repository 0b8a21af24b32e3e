# A spool past the horizon drained slowly

**Found by** an independent tester, which was a model.

**How it showed.** A bidder that had been cut off for longer than the horizon forwarded about 250 wins a second.

**Cause.** Each batch waited for a search of the win log, and the send windows took that time for a queue and shrank to one batch.

**Fix.** The archive of wins in format 6 made the search needless, since replicas know each old bid as they apply its notice. With it, 145,807 such wins were on record 6 s after the link healed. The windows were left alone, so a shard at format 5 is as slow as before until `ledger upgrade`.

**Tests.** The tester's script. There is no unit test of the rate.

**Cost.** Only that of the archive.
