# A node could be vouched for after damage had cut its log

**Found** by an independent tester, a model. With two nodes down, one came back with a bad bit in its Raft log, on the very disk that it had stopped with. The operator vouched for it, and 30 acknowledged wins were gone.

**Cause.** Ratis cuts a log at its first bad entry, and the gate makes up for that. `vouch` takes the gate away, and checked only that the disk was not empty.

**Fix.** A start that finds the log short of its commit mark saves that mark, and `vouch` refuses until the log has reached it again. The mark needs a file of its own, since replaying what is left overwrites the first.

Dropping the witness mark would have been simpler, but then the node would not count in its peers' polls, and a three-node cluster could not start. Refusing after any cut would refuse after every power loss, which tears the last entry.

**Tests.** `ReplicaTest.aLogThatHasLostCommittedEntriesCannotBeVouchedFor`, and `ops_vouch_for_cut_log`.

**Damage past the mark.** The mark is written every 2 s and not synced, so damage to newer entries passed for a torn write. With the mark deleted and no wait before the crash, the same script lost all 30 wins again.
The two differ on disk. Ratis appends into zeros, so a torn write leaves zeros: from some byte on, or in whole sectors. `OpenSegment` reads the newest file before Ratis cuts it, and a bad entry with neither sets the same mark of loss.
`OpenSegmentTest` flips each bit and tears at each byte and sector, and `ReplicaTest.aLogThatIsDamagedPastItsCommitMarkCannotBeVouchedFor` has Ratis's own file. The script's node now refuses. It costs a second read of up to 16 MB a shard at a start. A disk that tears a write into garbage, and not zeros, can't be vouched for.

A mark at each sync was rejected. It is one more write on the path of every commit, and a crash during a truncation would leave it too high.

**Still open.** Damage past the mark that leaves zeros, shortens the file, can't be read, or hits the last entry's length looks like a torn write.
An old copy can't be detected at all. Copy a disk, go on, and put the copy back while the peers that took the later entries are down. Every byte that the running nodes can read is the same as if the node had stopped at the copy, which is the case that `vouch` exists for. `ReplicaTest.knownIssueAnOldCopyCanBeVouchedFor` shows that.

The same holds for zeros. A log whose last entries are zeroed is, byte for byte, the log of a node that lost power before it wrote them. One with a zeroed sector among them is that of a node that lost power while it wrote them in one batch.
Both of those must be accepted, and the two pasts differ only in a sync, which leaves no bytes. A mark that is synced after each commit would double the syncs, and the same fault could zero it too.
