# Bug 67: damage that was never repaired

**Found by** an independent tester, which was a model, with `ledger_damaged_leader_snapshot`, `ledger_bad_sector`, `ledger_missing_win_file` and `ledger_damaged_checksum_file`.

Only bytes that failed their checksum counted as damage. Four other kinds stopped the node, or were retried for ever.

| Damage | Was | Now |
|---|---|---|
| A sector of the win log or history that can't be read | The error ended the read, and every start | A read returns the blocks before it, and the usual repair writes the rest again |
| The file being written is deleted or replaced | Writes and repairs went to the old inode, and the next snapshot stopped the node | Each write and sync checks the name. The open file still has every block, so it is copied back, and no peer is needed |
| The leader's snapshot | Sent 247 times, and each copy kept by the follower | Verified before it is sent, and taken anew. A follower deletes old fragments at each first chunk |
| A checksum file that can't be parsed | Ratis threw while it cleaned up, after every start | That snapshot goes to `damaged/`, at a start or before a clean-up |

**The same kind.** An older file that had gone missing failed the next snapshot's sync too. And an old Raft log file that a leader can't read for a follower now asks for snapshots, which trim it off. That last path has no test.

We kept a failure to *open* a file as an error. Out of descriptors, it would otherwise pass for damage.

**Tests.** `ReplicaTest.aLeaderReplacesItsDamagedSnapshotAndTheFollowerKeepsNoFragments` and `aDamagedChecksumFileStopsNoReplica`, and two in `BlockLogTest`, which all failed first. A unit can't have a bad sector, so that one's test is its script.

**Cost.** A `stat` for each append to the win log, and one more read of a snapshot for each sending.

**What it missed.** A second tester, also a model, deleted a whole history folder that had no file open, and the follower exited at its next snapshot (`ledger_missing_folder_stops_node`). A sync now makes the folder again. `BlockLogTest.norDoesAMissingFolderWithNoFileOpen` failed first.
