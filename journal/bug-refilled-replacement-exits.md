# A node that joined by `ledger replace` exited while it refilled a lost disk

**Found by** an independent tester, which was a model. b6e10370 has it too. It stayed open until [a pause that goes by the list of members](ratis-faults.md#a-replica-that-meets-a-list-of-members-without-itself).

**How it showed.** One of five ledger nodes, with 8 shards, had joined by `ledger replace`. It was started on an empty disk while another node was frozen for 8 s. In 2 of 9 refills it exited with status 70, blaming an error that was not in the log. No data was lost. The script is `ledger_refilled_replacement_exits.py`, and it is a race.

**Cause.** The tester's guess was right. The first entries of a refill list the members of that time, without this node. If the leader then falls silent, Ratis begins an election, ends it as `NOT_IN_CONF` and closes the shard. The gate never saw that election, since no vote is asked for.

**Tried, and left out.** We set Ratis's `pauseLeaderElection` by reflection, after each append, snapshot and advance of the gate, while a replica was unlisted and its gate was not open. The unit test then passed, and a replica that was really removed still stopped. But in the tester's script, on three busy processors, the node was once not ready within 60 s, and its log was not kept. A second run passed two rounds before we stopped it. There was no time to tell starvation from a new hang, which would be worse than an exit that is restarted.

**Not taken.** A longer time-out only makes the race rarer. A pause for the whole catch-up could leave a member as a candidate that never stands, because a poll can open the gate with no word from a leader.

**Test.** `ReplicaTest.aMemberListFromBeforeAReplicaJoinedDoesNotStopItsRefill` sends an old list and then nothing. It is expected to fail.
