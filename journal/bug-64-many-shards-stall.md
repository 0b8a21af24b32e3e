# With many shards, a brief partition left nodes with no leader for minutes

**Found by** an independent tester, which was a model.

**How it showed.** With 32 shards, a node was ready for none of them 30 s after a partition of 2 s, and used almost no CPU.

**Cause.** All shards take their appends on one thread. When an append ends a candidacy, Ratis waits there for the election thread, which waits for votes that can only come through the same thread.
So it waited out its round, the other shards heard no leader meanwhile, and they became candidates in turn.

**Fix.** An append stays on the shared thread only if its shard is a follower in that term, which also takes the sync of a new term off it. The others go to another thread, with those behind them in order.
And a candidate's calls for votes end within 50 ms of its candidacy, so an append that races with a time-out waits no longer than that.

**Test.** `FollowerTest.anAppendThatBeginsATermHoldsUpNoOtherMessage`. On real processes that shared four busy cores, five nodes of 32 shards were ready 3 to 10 s after each of eight partitions.

**Cost.** A change of thread for the first appends of a term.

**64 shards on few cores.** A cluster of 64 shards, with all 13 processes on four cores of a busy machine, did not start in 180 s. At first its nodes stayed in the gate, because each asked a peer about one shard at a time, and began again after any time-out.
They now ask about all waiting shards at once, which has no test of its own. They then passed the gate, but many shards kept losing their leaders. Half of a node's processor time went to threads that lived for an instant: Ratis starts six for each round of each shard's election, even while the gate refuses every vote.

[Stretching the time-outs on a starved node](bug-81-starved-ledger-changes-leader.md) was not enough alone, with 26 leaders after 80 s, because the Raft thread often ran on time. So they also grow by 75 ms for each shard past the eighth that has no leader, and calls between replicas get as much longer.
Before, no shard had a leader after 90 s. Now the cluster was ready in about 100 s, in one run on a machine that was busy besides. Idle, it then uses nearly all of the four cores. `StrainTest` has the rule.
The cost is up to 4 s more in Raft's own time-outs while many shards have no leader. With 32 shards on four busy cores, nodes were ready 7 to 15 s after each of six partitions, against the 3 to 10 s above, though under another load. It was not measured again on idle cores.
