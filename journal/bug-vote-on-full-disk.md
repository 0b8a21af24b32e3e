# A vote on a full disk cost a node its whole log

**Found** by an independent tester, a model. Two followers' disks filled, and the leader was restarted. Both exited as promised. At their next start both moved their logs to `damaged/`, and the ledger stayed down.

**Cause.** Ratis writes `raft-meta` through a stream that renames its draft into place when it is closed, even after the write has failed. The empty file then counted as damage of the whole shard.

**Fix.** `VoteFile` writes and syncs the draft, and only then renames it. A vote that is damaged all the same no longer costs the log.

**A wrong guess.** The tester's note and the first plan were to let the gate fence the forgotten vote, as for a rolled-back disk. But the gate is safe with one such disk among five, and this fault hits several. Two voters that forget one election could both testify to the earlier term, and let its leader commit again.
Making them no witnesses is safe, but then three nodes of which two have lost their votes never start. So such a node is no witness only until it has its floor, or has heard every peer, witness or not. A vote matters only while its candidate remembers the term or some log has an entry of it, so those answers bound it. `LostVote` keeps them.

**Tests.** `record_full_disk_erases_vote_and_log`, `SharedFaultTest.logsOutliveTheirVotes`, and `aReplicaThatLostItsVoteIsNoWitnessWhileAPeerThatMayHaveHadItIsSilent` there. The gate's model does not have lost votes, so the rule rests on that argument and those tests.

**Cost.** None in a vote, which has the same one write, sync and rename.
