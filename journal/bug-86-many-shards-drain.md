# Bug 86: a ledger node with many shards overran its drain

**Found by** an independent tester, which was a model, with `outside_many_shards_drain`.

**How it showed.** With 28 shards and a neighbour whose disk was slow, the node stopped itself at 25 s with 13 shards still in hand.

**Cause.** Shards were handed over one after another, and each waited 1.5 s for the same successor.

**Fix.** They are handed over side by side, for 10 s at most.

**Test.** The script, which needs real processes and a slow disk.

**Cost.** A thread for each shard during the drain.
