# Failing each call at every node

**The problem.** The fault tests gave each node a fault of its own, so a peer made up for whatever that node destroyed. [Two bugs](proof-of-damage.md) needed one fault at all nodes.

**The test.** `failing_calls.c` fails each kind of file operation once, in a real process. A kind is the call, the file and the thread, without their numbers, and a file records those that have failed, so each start gets one step further. `ledger_each_call_fails` runs three ledger nodes on it through starts, votes, wins, snapshots and backups, after four starts with too little memory, and then one through a refill. `spool_each_call_fails` does the same to a bidder.

| Run | Kinds failed | Result | On four busy processors |
|---|---|---|---|
| Ledger, all operations | 369, in 305 starts | Nothing lost or set aside, and no operator | 28 minutes |
| Bidder, all operations | 66 | All 50 spooled wins charged | 137 s |

So by default the ledger's script fails only writes. Give it `--options "--depth 1"` for all operations, and a greater depth to fail the second and later calls of a kind.

**Rejected.** Failing the Nth call makes thousands of starts that repeat each other. Nodes in one process would be quicker, but a node that has failed must really exit, and Ratis uses files in ways that no Java file system can intercept.

**What it does not do.** The nodes meet a fault of the start in the same start, but one of an election or a snapshot often a start apart. Allocations are failed only by small limits on the heap and on direct memory, and not one by one.
