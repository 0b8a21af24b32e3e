# One shard's spool copies keep another shard's wins off a full disk

State: Fixed.

**Found by** an independent tester, a model. It came with the copies, and b3ad4fd6 passes the script.

**Promise.** R19, R20: a notice that can't be committed is kept on local disk. `docs/bidder.md`: "A full disk gives up copies to make room for wins."

**How it showed.** A bidder with two shards had a disk of 4 MB, and its broker was frozen. It took 14,000 wins of one shard, and then 12,000 of the other, which need 2.8 MB in all.
The first shard's copies kept 1.5 MB, so most of the second's wins stayed in memory. A kill lost 2,208 of them. With all wins in one shard, none was lost.

**Cause.** Each shard has a `Spool` of its own, and `Spool.makeRoom` deletes only that one's copies. A shard that appends no more never gives any up.

**Relatives,** by reading. `makeRoom` keeps a copy that a full disk cut short, as it differs from its file. A failed write of a page of recent wins makes no room, so the first write is missing until an append fails 2.5 s later.
`Spool.read` writes the deleted copies again after a restart, however full the disk is.

**Script.** `spool_copies_crowd_out_other_shard`. It mounts a small tmpfs in a mount namespace of its own.

**Fix.** `SpoolRoom` serves the whole data folder. A failed append or page deletes any shard's copies that equal their files or their beginnings, and no copy is written with under 32 MiB free. Without that last rule, the next append would write a copy with a hole, which differs from its file and so could never be given up.

**Tests.** `SpoolRoomTest`, written with the fix. The script failed first, and now loses none of 26,000 wins.

**Cost.** On a nearly full disk, wins are stored once, as they were before the copies.

**One untraced failure.** In a run of the long list, at a load average of 60, the script reported all 26,000 wins lost, though both spools were whole on the disk before the kill. Its logs were not kept. The script did not require the restarted bidder to come up, and read a missing metric as an empty spool, which would give just that. It now requires readiness, and shows the log otherwise. Nine more runs lost nothing, eight of them with that change and side by side.
