# One flipped bit changed the ledger's members

**Found by** an independent tester, a model (`ledger_damaged_list_changes_members`).

**How it showed.** A node started with one name damaged in `raft-meta.conf`, became leader, and expelled a healthy member.

**Cause.** Once the log is trimmed the members are only in that file, which has no checksum. If it is missing, Ratis takes the fleet file's nodes.

**Fix.** `MembersFile` keeps a copy with a CRC32C, and each start puts Ratis's file right from it. A damaged copy is made again from the original. It is written only when the names change, since each leader logs its list again and an election should not wait for more syncs. Asking the peers would need no new file, but when all start at once it can't tell who is right.

A tester, a model, saw that an upgraded ledger had no copy until its next election or snapshot. It is now made with the upgrade's entry.

**Test.** `MemberChangeTest.aDamagedOrMissingFileOfMembersChangesNoVote` fails without the repair. The script passes.

**Cost.** One small file a shard. It waits for format 8, because a node that went back to 996f03a2 would let it go stale.
