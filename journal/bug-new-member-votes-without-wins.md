# A new member counted before it had the win log

**Found by** an independent tester, a model (`ledger_new_member_votes_without_wins`).

**How it showed.** Two replacements succeeded while the new nodes held no byte of the win log. One lost disk then lost all 8,000 wins.

**Cause.** Ratis admits a node by its place in the Raft log. A snapshot holds only the win log's end, and the rest is fetched afterwards. The check before a removal counted any node that answered.

**Fix.** Answers to heartbeats and probes say whether the replica is whole. Ratis admits no node that has not "attempted a snapshot", and `Appender` now sets that flag only when the newcomer has applied the snapshot and says that it is whole. A removal needs a majority of the rest to be whole witnesses whose disks don't hang.

The first design added the node, waited for it, and then removed the other. That gives a vote to a node without the wins, and with a dead OLD it needs three of four for as long as the fetch takes.

**Test.** `MemberChangeTest.aNewcomerGetsNoVoteUntilItIsWhole` and `aMemberThatIsNotWholeDoesNotCountTowardsThoseThatRemain` fail on 996f03a2. The script passes.

**Cost.** `add` and `replace` last until the win log and history are copied, and that shard's leader can't hand over meanwhile. A refusal for want of a majority takes 6 s. A node of 996f03a2 never says that it lacks anything.
