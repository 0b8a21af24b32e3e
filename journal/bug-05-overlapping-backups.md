# Bug 5: overlapping backups replaced the last good one with a fragment

**Found by** an independent tester, which was a model, with `ops_overlapping_backups`.

**How it showed.** Run A was reading its download back when run B began for the same file. A exited 0 and printed its time, and the 12 MB backup was now 32 KB of B's download.

**Cause.** Both runs used `FILE.unfinished`. B deleted and made it anew, while A went on verifying the old one through its open handle. A then renamed B's file by name.

**Fix.** A run holds a lock on `FILE.lock` from before the download until after the rename, and a second run exits 1 at once. `Yaml.write` had a fixed draft name too, and now has one of its own for each call.

**What we did not do.** The obvious fix is a temporary name for each run. We dropped it on paper for two reasons. A slow older run would still replace a newer backup, after that one had
reported what it holds. And each killed run would leave a file as large as the backup, until the disk that holds the good one is full.

The lock's file is never deleted. A run that had opened it just before the deletion would lock a file that the next run no longer sees.

**Test.** `BackupCommandTest` stalls one download at a mock node and starts a second run. It failed because the second run went ahead.

**Cost.** An empty `FILE.lock` beside each backup. A run that hangs keeps later ones out, loudly, until it is ended.
