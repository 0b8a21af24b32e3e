# A spool past the horizon drained slowly

**Found by** an independent tester, which was a model.

**How it showed.** A bidder that had been cut off for longer than the horizon forwarded about 250 wins a second.

**Cause.** Each batch waited for a search of the win log, and the send windows took that time for a queue and shrank to one batch.

**Fix.** The archive of wins in format 6 made the search needless, since replicas know each old bid as they apply its notice. With it, 145,807 such wins were on record 6 s after the link healed. The windows were left alone, so a shard at format 5 is as slow as before until `ledger upgrade`.

**Tests.** The tester's script. There is no unit test of the rate.

**Cost.** Only that of the archive.

**The promise check's 63 missing wins.** One run of `spools` could not collect its flood's bids, and ended with 63 wins that had got only 503 not on record, and with replicas that differed.
That abort leaves the ledger slowed, just after a partition past the horizon, and the check read the replicas in turn without looking at the spools. A lost win would be missing from all replicas alike,
so the difference points to wins that were still arriving. It is not proved. That run's record was not at hand, and one run of the last release with the abort forced had empty spools and lost nothing.
We first had the check wait two more minutes for empty spools. A reviewer saw that this would hide a crawl, so it reads the books after the same 60 s as before, and only names the spools that are not empty. That tells the two apart. Seed 42 held on the fixed code.
