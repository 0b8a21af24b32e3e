# A refused `ledger remove` had already changed a shard

**Found** by an independent tester, a model. One node was whole in the first shard and still refilled the second. The removal of another node was refused for the second shard, but had gone through in the first, and one more crash stopped that shard.

**Cause.** `Membership` went shard by shard, and each leader judged only its own.

**Fix.** The node that takes the call first makes the leaders' check for every later shard. If one refuses all the same, because something failed meanwhile, the answer says that the earlier shards have changed. `ops_refused_remove_takes_node_out` shows it.

**Cost.** A round trip for each shard. A node that can't reach a majority of the new members refuses the call, even if the leaders could.
