# A large file took an idempotency key and ignored it

State: Fixed.

**Found by** a model that read the manual, which said so.

**How it showed.** A keyed file of 141 KB was imported, a campaign was paused, and the file was repeated under its key. It got 200, and the campaign was active again.

**Cause.** The books remember a key for each command. A large file is cut into batches by what it would change and by the leader's credit, so its repeat is cut differently.

| Option | Verdict |
|---|---|
| Answer 400 unless the call has a fence | Right, but it breaks every program that sends a key with all its calls. Kept only for format 8 |
| Cut the file into the same batches each time | A short row can rewrite 8 MiB, so no fixed cut is bounded, and cuts could not go first |
| Note the key when the file is done | Leaves the repeat after a 503, which is what keys are for |
| Also note the first call's position, as the repeat's fence | The repeat would make its cuts twice, and get 412 for rows that it had made itself and another had changed since |
| A key for each row | 500,000 entries of about 100 bytes |
| **Two bits a row, under the file's key** | Exact, also for two copies that race. At most 125 KB a shard for a file, for 10 minutes |

**Fix.** From format 9, `Edit` and `Reaffirm` name their rows' places in the file, and `RecentFiles` stores each row once. The two bits say whether it was created, updated or unchanged, so the repeat gets the same tally. The node leaves known rows out before it checks the file, or a made row could be refused as stale. The file's key covers a SHA-256 of its bytes, which is read as they arrive.

A small file still goes as one keyed command for each shard, since format 8 knows nothing else and a fleet must roll. That can go with format 8.

**Tests.** Five in `KeyedRepeatsTest`: a whole repeat through a snapshot, one after a failure midway, a copy that is overtaken by another, the key's end, and format 8. The simulator does not send files. The digest's cost on a file of 128 MiB was not timed.
