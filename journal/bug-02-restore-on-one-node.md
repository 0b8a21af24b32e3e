# One restored node overruled four healthy ones

**Found** by an independent tester, a model. A node lost its disk, and the operator ran `ledger restore` on it where the manual says to just start it.
It led within 2 s. A young cluster was rolled back to the backup on every replica, and an older one stopped.

**Cause.** A restore seeds its log a million terms ahead and marks it as a witness. Raft compares terms first, and nothing said that the seed and the live log were different histories.
`ledger init` on one node made an empty log a witness in the same way, and a disk from before a restore stayed "catching up" for good.

**Fix.** Each disk has an `Origin`. `init` and `restore` give it a seed (for a restore, the backup's time and digest) and a random mark. Prepared disks of one seed found a cluster
together, and its history is named by their marks. Every call between replicas, and every answer, carries the origin as a gRPC header, and passes only between kin. Blocks of the win log that a peer supplies
carry it too. A node stops once a majority is foreign to it, which a healthy majority never sees. `Lineage` has the rules. Folders and builds without an origin all count as one history, so an upgrade needs no step.

**Ideas that failed on paper.**

- The backup's digest alone, as the tester proposed. It can't tell two inits apart, or two restores of one file.
- The origin in the poll alone. A node that was cut off during the restore never polls again, and the win log is fetched outside Raft.
- One id that the founders agree on. That takes consensus before there is any. Sets of marks need none: any two founders have heard one peer in common, so "share a mark and disagree on none" is enough.
- Adding late founders to the set. Two healthy nodes could then hold different marks for one name, and take each other for foreign. So the set is fixed, and a late founder joins as an empty disk does.
- Stopping at the first foreign peer. One old disk would then stop a whole restore.

**Tests.** `LineageTest` runs the rules in random orders. `OtherHistoryTest` makes the slips on real ledger nodes. `ops_restore_on_one_node` passes.

**Cost.** A file `origin` in the data folder, and about 100 bytes on each Raft call, though not on each entry. A founding that lacks a node waits 2 s for it.

## Ledgers of an earlier release

Those have no marks, but their books have an [epoch](epochs.md), which differs with each founding and restore. So a disk without marks adds its first shard's epoch to its origin, and two that know different epochs are foreign.
A start replays up to its commit mark, for 5 s at most, to learn that before it talks. A backup that awaits its restore has none yet, and an empty disk takes it from its own books and not from a peer.
One that knows no epoch is kin of any, so the upgrade still needs no step.

`OtherHistoryTest.aDiskFromBeforeARestoreStopsThoughAnEarlierReleaseMadeBothLedgers` and `ops_disk_of_an_earlier_release`, which runs the last release, show it. It costs 8 bytes a call.

Books that 0.1.0 began have no epoch, and counted as not knowing theirs. So their disks were kin of a ledger that a later release had restored from them. They now all have one epoch of their own (`FirstReleaseOriginTest`, which failed first).
A disk whose peers name no epoch [stops when it is sent their books](bug-disk-from-before-restore.md#upgraded-ahead-of-its-peers).

**Still open.** A node that still runs the last release checks nothing, and once it has taken the other ledger's snapshot its epoch is theirs. Two ledgers that 0.1.0 began wrote nothing that names them.
Only a comparison of whole win logs between replicas could find those two, which is not built. A disk that stopped before its commit mark had reached its epoch's first entry knows none.
