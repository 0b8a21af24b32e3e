# Two spellings of a new advertiser were both stored

**Found by** an independent tester, which was a model. With two nodes and two shards, both spellings were stored in 19 of 20 pairs that were written at once (`review_two_new_spellings_at_once`). The second then spent outside the first's balance.

**Cause.** [The check of names](bug-lookalike-advertiser-escapes-balance.md) only read the replicas, and nothing orders two shards.

| Option | Verdict |
|---|---|
| Look again after the commit | A record can't be deleted, and a deleted campaign's id is lost |
| Claim the name in every shard that the node can hear | No outage stops a write, but two nodes that hear different shards both pass |
| Claim it in one shard, for good | A write that fails after its claim would fix a mistyped spelling for ever |
| **Claim it in the first shard, for an hour or two** | Chosen. After that the stored name does the work |

**Fix.** From format 10, a write of a campaign, file, order or record whose advertiser this node's replicas lack first commits `ClaimNames`. That comes after its other checks, so a dry run or a refused write claims nothing. The command has two hashes for each name, so replicas need not agree on Unicode's letter cases.

**Tests.** `AdvertiserNamesTest.ofTwoNewSpellingsThatAreWrittenAtOnceOneIsStored`, the two after it, and the script.

**Cost.** A new advertiser's first write takes one more commit, or one for each 4,096 new names of a file. It gets 503 while the first shard has no majority. Stored advertisers pay nothing. A write that fails after its claim keeps other spellings out for up to two hours.

**What is left.** The shard keeps the latest 32,768 claims. A node whose replica of another shard is hours behind judges older names by that replica.
