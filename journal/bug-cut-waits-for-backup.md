# A cut waited for a backup

**Found** by an independent tester, a model, in the fix for [a backup of two moments](bug-backup-of-two-moments.md).

**How it showed.** Three regions 70 to 150 ms apart had two shards and eight writers. The slowest answer to a cut took 0.40 s, but 0.94 s beside one backup at a time and 1.08 s beside three. On loopback nothing showed, since a backup's first try nearly always succeeds there.

**Cause.** A backup has the leaders let all admins' commands wait for up to a second, stops and cuts included. The embargo stopped their bids meanwhile, so only the commit and the answer were late.

**Fix.** The pause gives way while a stop, a pause, a group's cut, or a cut below the committed money is waiting. The edits ahead of it go too, so none is overtaken. The backup's counts of edits then differ, and it tries again.

**Rejected.** To let every edit through that may cut would include each change of targeting and each small trim. A tool sends crowds of those, and would keep a backup from ever finding its moment. They still wait under their embargo.

**Test.** `BackupMomentTest.anEditThatStopsACampaignDoesNotWaitForThePause`.

**Cost.** Stops or pauses that leave no quiet round trip in 40 s get a backup 503.
