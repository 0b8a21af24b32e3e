# A cap that grows gets its older wins

## The problem

A profile keeps a win under its campaign, order and advertiser, for as long as the caps of that moment need and a day at least. So a `per` that went from a day to a week missed six days of wins, and an order's cap missed what a campaign had won before it joined.
The store was sealed all the while, and in `users_joined_order_misses_earlier_wins` a user with a full cap got bids. [The first entry](bug-widened-cap-misses-wins.md) named a second feed as the right fix, and did not build it.

## What notices a growth

| Option | Verdict |
|---|---|
| The profiles node compares each campaign's caps with those that it fed by | It needs no format. But that table must live and fail with the store, and has up to 400,000 rows. |
| Any new revision of a campaign with a long cap starts a feed | It needs no state, and every edit of an ad would stop that campaign for hours. |
| **The books number each growth** | They alone see every edit, in order. A store's place in them is one number for each shard. |

The books compare a campaign's `Counters` before and after an edit, which are the same that the feed files by. So the rule is written once.
A campaign none of whose wins names a user has no growths. That keeps a first cap, and edits during set-up, from waiting. It costs one test for each win.

**Two cases that we nearly missed.** A rebuild reads back only as far as some cap needs, so a cap that returns to a campaign which had none left is a growth, even at 24 hours. And a campaign that joins an order with no cap must be fed again at once, or the order's later cap would find nothing. Nobody waits for that feed, since no cap has the key.

## What a bidder may believe

The first design had each cap carry the time of its last growth, and the seal say up to which time the store is whole. **That fails for a joining.** The order's other campaigns need the joiner's wins too, and they may lie in shards that never hear of the edit.
So the store names the *keys* that lack wins. They are in its catalog and not in the seal, since a bulk edit can make 120,000 of them, and the seal comes with every look-up. The seal has one flag, which says that there are any.

Keys alone leave a gap. A bidder can get the new cap up to a batch before the seal that names its key, and one edit can take off a campaign's own cap as it joins an order. A user who is capped both before and after that edit would get bids for about 0.2 s.
So the offer of a grown campaign carries the number of its last growth, and the catalog says how many it knows of. The order's other campaigns have no such number. They count the joiner's wins within the 2 s that any edit takes.

A campaign whose caps never grew pays one test of a flag for each cap, and one of a bit in a word that it has already read. We did not time that. One whose caps have grown also looks up its number, for good.

## The feed

`Progress` has a second position for each shard. A pass starts as far back as the grown campaigns' caps count, takes only their wins, and ends where the first feed stands. A growth during a pass waits for the next one, so no stream of edits can keep the others from finishing.
All shards' second feeds together get half of what one shard's first feed may have in a batch, since the other campaigns' seal waits for it. That is 100,000 rows a batch. At the feed's 2 million rows a second, a week of 20,000 wins a second takes at least 100 minutes. This is arithmetic, and no large log was fed.

**A second bug came out of it.** A profile marks the oldest win that it keeps when it drops others. Of two copies of one win it kept the greater head, so a marked copy for 24 hours beat the new copy for a week, and then expired. A mark could also expire before a sibling's win that it stood for. Copies and marks now take the longer time.

## What is left

- A cap that grew before format 9 was never noted, and gets its older wins at the next rebuild. To feed all long caps again at the upgrade would stop them for hours. The upgrade takes a campaign to have named wins if it has a cap at that moment.
- Waiting campaigns are refused one by one, unless they share a cap. Thousands that match one request would use up its work, as thousands of full caps do.
- Caps are still not in the simulator. They move no money.

## Tests

`SecondFeedTest` makes random edits on real books, feeds a few rows at a time, and requires after each batch that every cap has all its wins or is named as partial. `CapGrowthsTest`, `ProfileRulesTest` and `ChangesTest` cover the books, the bidder and the marks.
`OwnStoreTest` asks for the capped user without a pause, from the moment of a joining.
The code was written before these tests, so they were checked afterwards: with the growths, the bidder's check of their number and the merging of marks taken out of a copy, `SecondFeedTest`, `ProfileRulesTest` and `ChangesTest` failed.
A `per` that grew from a day to a week was tried once on real processes and Redis, 30 hours after the win by a shifted clock, and gave no bid.

## Tried by another

This work and that on [erasures](erasures-and-dates.md) were merged late, so a model that had written neither ran them together on real processes, with two shards and one Redis.
From 200 to 4,000 users each had a win, under a UUID, another `ifa` or four `eids` ids. In each round a campaign joined a new order with a cap of one. At the same time 40 of its users were erased, about half of those won again, and some were erased once more.
Capped users were asked for throughout. Afterwards 80 to 210 answers were compared with a model of caps, blocks and targeting.

| During the round | Wrong answers |
|---|---|
| The profiles node was paused again and again, or killed | 0 |
| The ledger was killed | 0 |
| The store was flushed, lost five keys, or started from an old dump | 0 |
| Just after a restore that lost 40 erasures | 0 |
| After erasures that got 503 while the profiles node was down, with a flush | 0 |
| Just after `ledger upgrade`, and again after a restore to format 8 | 0 |

A fleet of the last release was also upgraded node by node, in two orders, with erasures and a comparison after each node. No answer was wrong. Nor was any with a profiles node that is its own store, through a kill, a restore and its absence.

**A false alarm.** Twice a campaign made no bid after a restore. One was in the backup, and the other shared an order with such a campaign, so they presumably waited for a win window. The runs passed once they waited too.

**Not tried:** a Valkey cluster, several regions, and a `per` that grows over wins older than a day. The second feeds were at most a few batches long, so many erasures came just after them.
