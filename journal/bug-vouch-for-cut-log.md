# A node could be vouched for after damage had cut its log

**Found** by an independent tester, a model. With two nodes down, one came back with a bad bit in its Raft log, on the very disk that it had stopped with. The operator vouched for it, and 30 acknowledged wins were gone.

**Cause.** Ratis cuts a log at its first bad entry, and the gate makes up for that. `vouch` takes the gate away, and checked only that the disk was not empty.

**Fix.** A start that finds the log short of its commit mark saves that mark, and `vouch` refuses until the log has reached it again. The mark needs a file of its own, since replaying what is left overwrites the first.

Dropping the witness mark would have been simpler, but then the node would not count in its peers' polls, and a three-node cluster could not start. Refusing after any cut would refuse after every power loss, which tears the last entry.

**Tests.** `ReplicaTest.aLogThatHasLostCommittedEntriesCannotBeVouchedFor`, and `ops_vouch_for_cut_log`.

**Still open.** The commit mark is written every 2 s and not synced. Damage to entries newer than the mark looks like a torn write, and such a log can be vouched for. So can an old copy of a disk: only the peers that are down know better, and `vouch` exists to go on without them. `ReplicaTest.knownIssueAnOldCopyCanBeVouchedFor` shows that.
