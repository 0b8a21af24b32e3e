# A backup held each shard at another moment

**Found** by an independent tester, a model. A buyer lowered a model's factor and then raised a price, while a backup was sending its first shard. The restored campaign had the raise alone, and bid ten times any price that was ever set.

**Cause.** `Backup.write` captured a shard's books only after the earlier shards' wins had been sent.

**Fix.** `Moment` captures all shards before anything is sent. That alone is not enough, since a node's replicas lag by different amounts. So it counts the edits that each has applied, notes the time, catches up, and captures. If no count has moved, the books have exactly the edits that had committed at that time.

**Options for edits that never pause.**

| Option | Verdict |
|---|---|
| Capture again until no edit came between | It needs a quiet round trip, which an import or a busy pixel never leaves |
| Cut each log at a time stamp | Shards' times differ by more than an edit takes |
| Hold back the answers | A reader, or the copying of orders between shards, would still carry an edit across |
| Have the leaders let admins' commands wait | Chosen, and asked for only after a first try has failed. The counts stay the proof, so a pause that lapses or a change of leader costs only another try |

The first version printed the books' finer time, which failed the test that a backup claims no later time than the books have. Their coarse time is up to 2 s old, and would again have let later edits in. So the backup waits until the coarse time has passed the fine one.

**Tests.** `backup_restore_mixes_two_moments`, which failed before the fix, and `BackupMomentTest`. That one's writer who never pauses also passed on the old code, as small shards are sent within one edit's time, so it guards only the new way.

**Cost.** A backup begins up to a second later. It needs scratch room for all shards' books at once. With several shards, edits, pixels and conversions can wait for up to a second, while leases and wins go on. A leader of an earlier release can't be asked to pause, so in the middle of a roll a backup under constant edits can get 503 after 40 s.
Wins are not cut at the moment: a shard may have some that were acknowledged a few milliseconds after it.
