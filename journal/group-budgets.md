# Hard budgets for advertisers and orders, across shards

## The problem

Three campaigns could not share $50,000, and nothing enforced a prepaid balance. Campaigns are sharded by a hash of their id, so the members of one order lie in
different Raft groups, with no transaction between them. The budget still had to be as hard as a campaign's, and a cut had to take hold in 2 s.

## Options

Only the last was built. The others were ruled out by argument, so they have no numbers.

| Option | Why not |
|---|---|
| Shard by advertiser | A campaign's shard and number are in every open token and in the win log. An existing campaign would have to pause and settle, for up to six hours, before it could come under a budget. |
| A home shard grants shares, with running totals of `granted` and `returned`, as leases do | The totals must agree for ever. A backup takes each shard at another moment, and late write-offs and joining campaigns raise a shard's use with no grant. Each needs a repair of its own. |
| Each shard starts with an equal part, and gives to its peers | After a cut, one shard can be above its new part while another still has room, and their sum passes the budget. |
| **Rounds that carry nothing over** | Chosen. Its cost is that one shard without a majority stops all moves. Every node has every shard, so shards mostly lose their majorities together. |

## Rounds

A shard's *bound* is the greater of its share and what its members have taken. In a round every shard first lowers its share (`Yield`) and reports its bound. What the budget leaves
beside the bounds is then handed out (`Divide`). The invariant is that each share is zero, or fits the budget beside all the other shards' bounds.

- **Numbers, not only nonces.** The first design named a round by a random nonce. Two nodes can then each be the last to open one shard, and both hand out the same free money.
  So a shard opens only rising numbers, as a Paxos acceptor does, and the nonce only parts two rounds of one number.
- **Every shard takes the whole of a cut** from its own share. We first meant to set all shares to zero and recall everything. Taking the whole cut keeps the invariant with no message,
  recalls nothing where the shard has that much free, and is the same rule as for one shard, whose share is the budget. Taking a proportional part is unsafe: a shard that has spent its share can't give its part.
- **Policy is outside the books.** `Division.parts` may say anything without harm. It weighs a shard 1, 32 or 256 as it has no open member, has one, or is starved.
- **Tomorrow is divided today,** and first covers what each shard holds, since accounts cross midnight with their money.

## Embargoes

An embargo must go out before the edit's body is read, and from a replica that may lag. Listing the members would take 30 KB for 10,000, and miss one that had just joined.
Embargoing every campaign would stop the whole fleet whenever an edit of one order met an election. So the embargo names a 29-bit hash of the group, in the space of campaigns' numbers,
and each listing carries its campaign's two hashes. The broker expands it. No message changed but the listing, by up to nine bytes. Listings from before the upgrade count as members of every group, so the upgrade republishes nothing.

## Sums

A group's sums are in no snapshot. Each member remembers what it last counted and adds the difference, so the rules for corrections, shared days and long windows were not written again.
They are 128 bits wide, since ten campaigns of the largest budget overflow a `long`. One figure is stored: what a day was billed by members whose day has gone to the history, because another member's day of that date may still take late wins.

## What went wrong

- The simulator's first 300 seeds found that a snapshot's campaigns were put on the calendar before their groups were loaded. A restarted replica then missed an order's end, and differed from the leader.
- After a restore, a shard held back every shared group for as long as any of its campaigns waited. Long billing windows made that wrong both ways: one unrelated campaign held all groups for six hours, and the other shards did not wait for a member's long bids. Rounds now carry the wait.
- Four of 17 mutants survived 600 seeds at first. The embargo's needed a commit that is slow just as an edit arrives, and midnight's needed an abandoned round. The others show as an overspend only if every shard then spends all that it may,
  so the check now also adds up the shares at each edit. A mutant that takes a stale `Divide` only while a newer round is open still survives 600 seeds, so the listed one drops the whole test of the round.
- Eleven of the first 16,000 or so fresh seeds failed, and each time the check was wrong. It held a shard to a budget that another had already removed, at midnight too, and it took a correction, which turns charged money into held money, for a grant.
- One of the next 100,000 fresh seeds found a real overspend. After a restore, an advertiser with no budget let its new campaigns lease money. A budget that was then set looked unspent, as the books lacked the lost bids, so nothing was recalled. A group that starts to wait for lost bids now recalls its members.
- `ledger settle` at first went by the campaigns' budgets alone, on the argument that the lost books had enforced the groups'. That let it overcharge a prepaid balance with no statement. The call now sums each group over the shards, and gives each shard a ceiling.
- Reading the code found that an order's new end did not count as a cut, so its embargo was allowed to be late. The simulator could not have seen it, as it set no end less than 3 s ahead.

## Sending the money where it can be spent

`simulate-delivery ORDER --bidders 60` has 40 members. Each figure is the fleet's bids as a percentage of a central counter's after 120 s, on one shard and on four, with one seed.
The counter spends the first three budgets in 40 s.

| Demand | Neither change | Standing bids sized by the group | All members scarce together | Both |
|---|---|---|---|---|
| Uneven | 97.4, 97.8 | 98.1, 98.1 | 98.6, 98.6 | 98.6, 98.4 |
| One busy member | 36.0, 39.5 | 80.5, 73.5 | 100, 100 | 100, 100 |
| The same, and under one bid for each member at each bidder | 2.3, 1.6 | 2.3, 1.6 | 100, 100 | 100, 100 |
| Rare matches | 100, 100 | 99.8, 100 | 100, 97.6 | 99.8, 100 |
| Uneven, in the first 20 s | 89.7, 90.5 | 98.8, 98.8 | 95.3, 93.1 | 95.3, 90.8 |
| Commands that moved shares, with rare matches | 240 | 12 | 116 | 12 |

We expected sizing to be the main gain. It is not, since a bidder always keeps one bid of each member, and no idle member ever found itself short. Sizing keeps a group away from scarcity, and the shards quiet.

Standing bids sized by all of the unbid money left a group short from its first second: 87.6% in the first 20 s, against 95.3% with half, and the same with a quarter on one shard.

The tail is slow. With uneven demand the fleet had 80% when the counter was done, 91% 20 s later and 97% after another 40 s. The rest lay as single bids with slow members, which keep one for three of their usual gaps.
Scarcity also costs bids while it lasts, as the fifth row shows. Recalling the slow members was not tried.

## What 10,000 groups cost

These are single runs of `bench`, with 25,000 campaigns in orders of four and 12,500 requests a second, on four cores of a busy machine. A compiler ran beside the second.

| Millicores | No groups | First version | Now |
|---|---|---|---|
| The leader's thread | 56 | 200 | 99 |
| All five ledger nodes | 560 | 760 | 640 |

The first version looked at every group four times a second, looked its shares up in trees, and woke every member whenever its group's money moved. Now a group rests for up to 2 s, by how much it has free, its shares lie beside its sums,
and only a look wakes its members. The three were measured only together. The answers per CPU-second were 6,086, 5,351 and 6,422, which says only that the noise is above the 2% that was to be shown.
