# Adding and removing ledger nodes without a restart

**The problem.** The ledger could only swap one node for another, and that took a restart of every other ledger node, each needing `ledger vouch` in a ledger of three. A team that began with three nodes could never have five.
Raft was not the limit, since Ratis catches a node up and then changes the members through a joint majority. The limit was ours: the fleet file served both as the list of addresses and as the list of voters.

**The decision.** The file is now only the addresses, which running nodes follow (`Roster`, `Peers`). All that counts votes takes them from the log. The hard case is the [gate](start-up-gate.md), where a starting replica must know its voters before it may trust its own disk.

| Where a starting replica gets its voters | Verdict |
|---|---|
| The fleet file, as before | With five listed and three voting, it waits for a third peer that does not exist. Worse, it counts nodes that were removed, whose answers say nothing about its promises |
| Its own log | That may be the old copy which the gate is there to catch |
| A field of the fleet file that marks voters | It makes each change two rounds of copying files, and a slip loses wins |
| **The witness with the longest log** | Chosen |

**This argument was wrong,** as [a later entry](bug-gate-misses-a-change-of-members.md) tells. We took that to be safe by the gate's own argument, used once more. Suppose the witnesses name the voters C, and the ledger has since moved on. The move needed its joint entry on a majority of C. The replica has heard enough of C to meet every majority, so one of its witnesses has that entry, and names both lists. It then needs enough of each.
`GateTest` has both cases. `GateModelTest` runs the new counting, but its model has no change of members. The lists travel in a spare field of Ratis's own answer. Nodes of 3ed93135 send none and count by their file, which is why `add` and `remove` wait for the upgrade.

**Permits.** A broker needs a majority of every list of members that any replica names. A new node starts with the fleet file's list, and then replays each list that the ledger ever had. One whose majority is long gone would have stopped all bids for 6 s. So a replica names no list until its gate is open. We found that by reading, and did not provoke it.

**A leader that is removed** hands over first. Ratis would have it commit its own removal and close the shard, which costs an election and ends the process.

**A removed node does not exit,** though a replaced one does. The former list counts for 6 s, so two quick removals from three would take its majority away. A service manager would also only start it again.

## Under load

`ops_members_change_under_load` grows two shards from three nodes to five, across three regions. It kills a leader as the fifth node gets its first entries, removes that dead node and then a leader, restarts a member while the file lists five and three exist, and adds the first node again on an empty disk.
In its first run, on four processors at 150 requests a second, 10,125 wins were each charged once, 99.97% of requests got a bid, and the longest gap was 0.03 s. The command that lost its leader finished by itself.
