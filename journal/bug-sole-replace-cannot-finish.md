# An interrupted `ledger replace` of a sole member leaves its shards on two nodes for good

**Found by** an independent tester, a model.

**The promise.** Each change of members is safe to repeat, which finishes one that was interrupted (`docs/ledger.md`).

**How it showed.** `ledger_sole_replace_cannot_finish.py` repeats it. A ledger had one node and three shards. During `ledger replace`, the old node was killed after it had left shard 0, and was started again on its own disk. Shard 0 then had only the new node, and the others only the old one. `replace` and `add` failed at both with "this node is not a member of the ledger". A stop of bidding and the win log got 503 at both, and `ledger backup` failed, so there was no new backup to restore. A cut between the two nodes in place of the kill did the same. In that run the fleet still bid until the stop was sent, and a campaign's pause worked at its shard's node. A kill before the old node had left any shard did no harm. 996f03a2 refuses this replacement, and asks for `ledger add` first.

**Cause.** `Membership.change` in the ledger finishes both steps in one shard before it starts the next. But `requireMemberOrRepeat` and `requireUpgraded` catch up in every shard, so they need a node that is a member of all. With one node, none is meanwhile.

**Relatives.** With two or more members, one that stays can repeat the command. From the code, the newcomer's death would do the same, and the gap lasts for as long as the later shards take to copy.

**Fix.** If no other member is in every shard, `replace` adds the new node to all of them before the old one leaves any. Reading turned up the same split by hand: an interrupted `add`, and then `remove`. That is now refused, which no test shows.

**Test.** The script, which failed before. It is in the long list.

**Cost.** The first shards have two members for longer, so either node's death stops them meanwhile.
