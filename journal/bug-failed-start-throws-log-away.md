# One failed start threw a sound log away at every ledger node

**Found** by an independent tester, a model. Three nodes with 12 shards were started with too small a heap. Each called a shard damaged and moved it to `damaged/`. With its memory back, that shard never had a leader again.

**Cause.** `Replica` took every failure of Ratis's load for damage, unless a trial write failed too. Ratis wraps even an `OutOfMemoryError` in an `IOException`. The tests had given each node a fault of its own, and then a peer always made up for the loss.

**Fix.** A start now [reads the files itself](proof-of-damage.md), and gives up only what their bytes prove to be wrong. Any failed call ends the node, with its root cause in the message. A log in `damaged/` is taken back if it proves to be sound and the node has fetched no better one, so a ledger that the last release left in this state comes back by itself.

**The same mistake, elsewhere.** Reading Ratis for it showed five more places where a failed call passes for a fact:

| The call that fails | What followed | Now |
|---|---|---|
| A read of a log file | Ratis cut the file off there, or deleted it | Its policy is to throw |
| Listing the folder of the shards | Ratis formatted the shard | It is given a second folder, with which it never formats |
| The size of the open log file | Ratis deleted the file as empty | The file has a second name during the load, and the log's end is checked |
| Listing the snapshots, or reading a checksum | The books started empty, or the snapshot was set aside | Our own listing throws |
| Reading the list of members | The fleet file's list was used | The load is checked against the file |

Our own `Files.exists` and `File.length` did the same to the witness mark, the origin and the expiry of win files. `Lookups` throws instead.

A second tester, also a model, found the first and the fourth on the old build meanwhile. That one also saw that nodes which all knew of lost entries started afresh in silence, as only `vouch` read the mark of a loss. Such a node now takes that mark for its floor, and `ledger vouch --accept-loss` lowers it only to what the peers have.

**Tests.** `backup_failed_start_throws_log_away`, `ops_read_error_cuts_sound_log`, `ops_read_error_drops_sound_snapshots`, `SharedFaultTest` and `ledger_each_call_fails`.

**Cost.** A start reads each Raft log twice, where it read only the last file twice. A log or snapshot on a sector that stays unreadable used to be replaced by itself. Now the node exits until an operator empties its folder, since nothing tells that from a fault that every node has.
Each shard still takes 12 MB outside the heap, because Ratis wants a write buffer as large as the largest entry.
