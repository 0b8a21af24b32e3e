# Two slow disks passed the leadership back and forth

**Found by** an independent tester, which was a model, as a lead from reading the code.

**How it showed.** With syncs of 0.15 s on two of five nodes, the shard changed leader six times in 30 s, always between those two. Our first try, at 0.6 s, showed nothing: the shard went to a healthy node.

**Cause.** A leader with a slow disk hands over to the first in its line, and each of two neighbours is the other's first.

**Fix.** A leader that gives up within 30 s of following another node tries that one last. With two slow disks, the second hand-over reaches a healthy node. With three of five, no leader would do better. A drain keeps the plain line.

**Tests.** The script `ledger_two_slow_disks` failed before, and now ends at the third node. CI does not run it, and `LeaderHandOverTest` covers only the order.

**Cost.** If a new leader's disk turns slow within 30 s, the shard may go to another region although its predecessor is near and well.

## A slow disk took its shard back

Another tester, also a model, slowed both disks of the home region. Half a minute after the shard had left, one of them asked for it again, and no cut was confirmed for 4 to 5 s. `PreferredLeader` took any disk for fit that was at most 10 entries behind, which a slow one is under a quiet log.
Now it also waits until its last write took at most 0.1 s. A single slow write delays it only until the next. The test is `ledger_slow_disk_takes_shard_back`, which CI does not run.
The cost is that a home region whose writes all take longer stays a follower, even if the others are as slow.

`PreferredLeaderTest` and `FollowerTest` have the rule and the measurement, and fail without them.

## A new leader with a slow disk stayed 10 s longer

A slow node that won an election was judged before its term's first entry was applied. Ratis refused the hand-over, and the next try came 10 s later. Now `Headway` reports a slow disk only once the leader can hand over. A stuck leader still resigns before that.
The verdict is not remembered until then, since one slow first write would then depose a healthy leader.
`HeadwayTest` has the rule. In `ledger_slow_new_leader`, which CI does not run, the slow disk led for over 11 s before the fix. Our first version of that script slowed all syncs by 0.25 s, and showed nothing.
