# The promise check sent a file only to a node that had to refuse it

**Found by** CI, in `lab/promise-check/run 42 2 links`, which had passed twice that day on the same seed. All that was kept was this: `POST /v1/campaigns` was not acknowledged in 120 s, `us-west-ledger-1` and `us-east-ledger-2` answered 503 to `/v1/wins` at the end, and the two checks of the long window had no case.

**Wrong guess.** We took it for a lasting wedge after link faults, and suspected the day's changes to lanes, refusals and backups. None had a part in it.

**Cause.** The check was wrong, and the product did what [the manual](../docs/admin-api.md#trying-another-node) says.

1. Only two steps post campaigns. The long window had no case, so it was the earlier one, `PAUSE_OF_UNKNOWN_CAMPAIGN`. That cuts the first shard's leader from one follower, and then created campaigns at that leader alone.
2. On two shards, the follower may lead the other shard. A node that has lost any shard's leader refuses a file with 503, which `LostLeaderTest` requires. The other three nodes would have taken it.
3. The step threw before it healed the cut. So at the end each of the two nodes still lacked one shard's leader, and refused to be read.

The seed fixes the follower, which is `us-west-ledger-1`, but not who wins the elections. In our first run of that seed it led the second shard until 20 s before this step. Then `us-east-ledger-2` took that shard home, as it does after 30 s or more. In CI it must have led the first shard, and been cut off before it asked for the second.

**Shown by** a copy of the check that first moved the two shards' leaders to the two ends of the cut, and skipped the earlier faults. It failed with the same three mishaps, and the last answer was `shard 1: this node can't reach the leader`.

**Fix.** The step sends the file to the leader first, as before, and after a refusal to the other nodes but the follower that is cut off. So the follower still learns nothing of the first shard's new campaigns, and a run in which the leader takes the file is as it was. No limit, timing or seed changed. With the leaders placed like that, the whole scenario now holds.

A run that breaks off now names its fault, the last answer and its reason, each node's view of the leaders, and the nodes that are not ready. It then heals the links, so that one mishap causes no others. Any failed run prints each log's last two warnings.

**Not built.** A node could pass a file on to one that reaches every leader. That is a feature, and callers are told to try another node.

**Cost.** None to the product.

**The margins.** We then read what each scenario has to spare. `crashes` said that held money had −105%, because its note timed the money of long billing windows against the ordinary limit. The check itself was right, and the note now gives each its own: 45.0 s of 50, and 102.6 s of 110. `spools` had 44.1 s of 50. We left those as they are. The 45 s are no slowness, but the [deadline](waiting-for-lost-bidders.md#what-promise-4-does-not-allow) until which money waits for a missing bidder, and a shorter one would write off more timely wins.
