# A member that had missed a change would not vote for the newcomer

**Found by** an independent tester, a model (`ledger_lagging_member_elects_nobody`).

**How it showed.** Two healthy members of three had no leader for the 30 s that the script waits.

**Cause.** Raft has a voter judge by term and log alone. Ratis first looks the candidate up in the voter's own list, which only a leader could have renewed.

**Fix.** Where the voter's list lacks either of the two, `Elections.vote` decides, under Ratis's lock, and saves the vote before it answers. The gate still comes first. A candidate with a shorter log does not even raise the term, so a node that has left deposes nobody.

A relative, by reading: a replica that starts under a joint list that adds it does not run until it hears a leader, whose election may need its vote. Every loaded shard now runs.

**Test.** `MemberChangeTest.aMemberThatMissedAChangeVotesForTheNewcomer` fails on 996f03a2. The script passes, with a leader after 1.5 s.

**Cost.** Some twenty lines of Raft are ours to keep right.
