# Live audiences

**Problem.** In a week's trial as a user, adding one visitor to a list meant uploading its million ids again, which took 12 s. So nobody could retarget a shop's visitors. [The manual](../docs/users.md#live-audiences) has what was built, and [cookie sync](cookie-sync.md) is its other half.

## What an addition does under each fault

The rules were settled before the code, and the tests were written after it. With seven rules taken out of a copy, seven tests failed, one for each. `Feed` is the ledger's `LiveAudienceFeedTest`, which feeds a new store from real books, and `Api` is the admin module's `LiveAudiencesTest`.

| Meets | Does | Test |
|---|---|---|
| An erasure before it | It counts, and is dated after that erasure. One that was already on its way leaves no row. | `Feed`, `Api`, `RetargetingTest` |
| An erasure after it | Stores drop its entry, and no rebuild takes its row. | `Feed`, `ChangesTest`, `RetargetingTest` |
| A lost or evicted store | The rebuild starts as far back as the longest `member_ttl`, and the store has no seal until it ends. | `Feed`, `RetargetingTest` |
| A restore | The backup's rows stay, later ones are lost, and a repeat only renews. Erasures that are handed in end it by date, and nobody is targeted until then. | `Feed` |
| Several shards | It goes to the first, whatever shard its campaigns are in. | `RetargetingTest` |
| A cut-off region | Its store loses the seal, so nothing there targets or blocks. Its pixels are answered, and dropped after 2.5 s. | `RetargetingTest`, `NoticeCommitterTest` |
| A wrong clock | The books date it. If their own time is taken back, its date is cut to the new time, and any later erasure ends it. | `Feed`, `ChangesTest` |
| Its expiry | Bidders judge that by the seal's time, so it needs no sweep. A longer `member_ttl` revives nobody. | `Feed`, `ChangesTest`, `LookUpsTest` |
| Another advertiser's token | 403 for reading, adding, changing and targeting. A pixel never serves another advertiser's audience of the same id. | `Api`, `AdvertiserTokensTest`, `Feed` |
| Each privacy signal | 204, with no cookie and no addition. So does a prefetch. A misspelt parameter gets 403. | `PixelEndpointTest`, `RetargetingTest` |
| A flood of pixels | They have 2,000 places at a bidder, behind wins, and a daily ration at the ledger. A list that the ration refused blocks everybody. | `NoticeCommitterTest`, `Feed`, `LookUpsTest` |
| The upgrade | Before revision 2 the books refuse the commands, and bidders send nothing. | `Feed`, `Api`, `NoticeCommitterTest` |

## Decisions

The other options were weighed on paper, and none was built.

**Rows of the win log.** Pages of the books, as uploads have, would take 16 bytes of heap and of every snapshot for each dated member. A row brings replication, retention, repair, backups and the feed for nothing. It is a notice of a new kind, so brokers and the leader did not change. Its list takes the place of a bid's epoch, which a run of rows stores only when it changes.
Of the log's readers, `/v1/wins`, `/v1/events` and the reports that scan it had to learn to skip such rows.

**All in the first shard.** The proposal was to shard them by the user's hash. But the first shard has the audiences and the erasures, so there the books can refuse a deleted audience's pixel, keep one ration, and order an addition against an erasure by its place in the log. Any other shard would need copies of all three. The price is that this shard alone carries them.

**The time to live is in the catalog, and not in the entry.** An entry has 11 bits of hours, which is too short for `win_retention` and too coarse for 10 s, and a shorter time would not have reached the present members. A longer time would need the second feed that [caps have](second-feed.md). A floor avoids that: each change notes the date up to which members had already expired.

**Signed with the user key.** Ledger nodes don't have the signing keys, and those are rotated, while a pixel stays on its pages for years. The secret is derived from the user key, because exchanges see the hashes of ids that they choose.

**A sample tells the size.** Counting additions would count each visit. A HyperLogLog can't forget a member who expires or is erased. So the books keep the members whose hashes start with so many zero bits, 256 at most. Once the sample is full it holds 128 to 256, for a standard error of 6% to 9%. After an audience shrinks, the sample widens by one bit for each `member_ttl`, so the estimate is coarse for a while.

**A refused pixel stops blocks, and a dropped one does not.** The ledger knows of the first, so the catalog marks the list. That lets a stranger with 80 million calls stop the campaigns that block it, which is the safe side, and a `PUT` ends it. A bidder that drops a pixel may be dead or cut off, and has nobody to tell. Nor does a restore mark a list: bidding is stopped then, and an uploaded list loses its later versions in the same way.

**A limited token can't delete an audience.** Its campaigns would go on naming the id, and would then target whichever list took it next. For the same reason it can't make an id that another advertiser's campaign names. That check reads every campaign once, and a campaign that is written at the same moment can slip past it.

## Figures

`lab/measure/users.py additions --rate 3000 --seconds 15` ran against two regions with two one-thread bidders each, two shards, one ledger node, and profiles nodes that were their own stores. All of that and the load shared four processors, which also had other work at times. Each row has three runs, which alternated.

| Additions, offered at 20,000 a second | Saved a second | p99 of a win's answer, ms | Slowest from a further call to a bid at every bidder, s | Late answers of 44,919 |
|---|---|---|---|---|
| None | | 299, 297, 305 | 0.42, 0.24, 0.23 | 591, 0, 0 |
| By calls of 20,000 ids | 20,001 each time | 307, 303, 303 | 0.75, 0.71, 0.74 | 692, 0, 78 |
| By the pixel, each a new browser | 19,488, 19,641, 19,765 | 309, 309, 305 | 0.57, 0.65, 0.46 | 689, 67, 246 |

So calls reach the target of 20,000, and pixels fall 1% to 3% short: a bidder's 2,000 places last about 0.4 s at 5,000 a second, which is near the time of a receipt. There were only 66 wins a second beside them. The late answers were not traced, and the processors are the suspect.

One flood offered 120,000 pixels a second for 11 s, and 293,000 were saved. Wins kept their p99 of 297 ms. 5.7% of the answers to bid requests were late, and `audit` found no late bid and each win charged once.
The 2.08 million rows took 14.7 bytes each. The estimate of the size was between 12% under and 12% over. A backup of those books was then restored, and its last addition got its bid.

`duel` was not run. A request that needs no profile runs no new code. One that has a profile makes one more look-up for each entry that is no win.

## Wrong guesses

- The first rule for a store was that a fed row always replaces the stored entry, which mends false dates. But after a restore old rows are fed again while the last seal still stands, and an expired row would have taken a renewed member out of a block list. It was found by reading. A row now replaces only an older entry, or one that is dated ahead of the books.
- Additions first took no version, fence or key, as a repeat only renews. `WriteConditionsTest` demands them of every write, and was right: a client's retry would have added a user again who had been erased in between.
- The browser's test first got no bid. That Chromium blocks third-party cookies by default, so the pixel and the sync had each made an id. The test now allows them. A browser that blocks them adds a useless member at each visit.
- A page that calls the pixel and the sync at once gives a new browser two ids. The manual's snippet calls one after the other.

## An independent try

A model that had written none of this used it on real processes, against 04088f27. It found five faults, and each fix has a test that failed first. Every figure is from one run, on three to eight processors that had other work. The runs after the fixes had the busier ones.

| Fault | Before | After | Fix |
|---|---|---|---|
| Twelve files of 100,000 ids, one after the other, outran the feed of a Redis. It lost its seal, so any advertiser's token could stop every capped and targeted campaign | The calls took 4.3 s, capped bids stopped for 11.5 s, and a further addition took 9.5 s to hold. With four calls at once: 2.0, 10.7 and 10.9 s | 31.1, 0.04 and 0.30 s. With four at once: 28.6, 0.13 and 0.26 s | `AdditionPace` keeps calls within 24,576 additions of the slowest store that is serving |
| A live audience waited for earlier uploads to load. If it was deleted and made again meanwhile, its old list stood in for it | While 2.5 million ids loaded, for over 21 s, new members were neither targeted nor blocked, and deleted ones were targeted | Right within 2 s, while that list still loaded | A live list is in force at once, and never stands in for another |
| A flood of one pixel took all of a bidder's 2,000 places | At 55,000 calls a second, 24 of 27 visitors of another audience were lost | At 28,000 a second, of which 69% were dropped, none of 200 was lost | 1,000 more places, for audiences with under 200 waiting |
| A profiles node of e0de861b that was left running passed over the catalog's new tag | A member for 10 s was still targeted after 15 s | That node seals nothing, so no such campaign bids | A batch with live lists in its catalog starts with 92 |
| Under a new user key, a live audience's warning said to upload it again, which gets 409 | | | It names the `PUT` |

The pace costs speed: calls now add about 40,000 ids a second, and 34,000 with a store 70 to 150 ms away. A fixed rate would have been simpler, but no one rate suits both a near store and a far or slow one.
It goes by the rows that profiles nodes already report, and counts only additions, so that wins don't slow it. A silent store holds calls up for 3 s at most.

These held:

| Tried | Seen |
|---|---|
| Redis flushed, or restarted from an old dump; a killed profiles node; each of three ledger nodes killed in turn, with two shards | No wrong bid in 2,073 pairs of requests for a blocked and an erased user. All 87 acknowledged additions held |
| Erasures before and after additions, then rebuilds and a restore | Nobody came back, and later additions held. Redis kept the additions that the restore lost, until it was flushed |
| A region that is cut off | Its last bid for a newly blocked user came 1.3 s after the addition. The member held there 2.2 s after the link healed |
| Expiry, and a longer or shorter `member_ttl`, also through a rebuild | A member for 10 s went after 10.6 s, and no change revived one |
| Deleting an audience, and making it again for the same or another advertiser, or as an upload | It started empty, and the pixel served only its own advertiser |
| 55,000 pixels a second for a minute, of which 8,600 a second were saved | The p99 of a win's answer was 202 to 223 ms, against 202 without. `/v1/wins` had exactly the 2,259 acknowledged wins |
| `audit` of 2,398 requests and 24 wins among 166,000 additions; reports and `/v1/events` | Every rule that it exercised held, and no row of an addition showed |
| Four kinds of token, 15 id files, 11 bad `PUT`s, mixing with uploads, a rotated signing key | As the manual says, but that another's audience gets 403 from a read, which it now says |
| A fleet of 76440c80, rolled node by node | 409 until `ledger upgrade`, which waited for the old profiles node. In one of two runs, the first pixel after the upgrade was dropped |
| A search of data folders, logs and a backup for raw ids | None |

## Left open

- Pixels are not held to the stores' pace. One bidder saves about 8,600 a second and one Redis took about 90,000, so a flood at ten or more bidders may cost a store its seal. That was not run.
- A profiles node with a heap of 96 MB that was its own store ran out of it at about 850,000 members, and exited. It was ready 3.6 s after a start once the audience had been deleted. A full Redis recovered 1 s after the deletion. The node now [stays up](bug-own-store-outgrows-heap.md).
- A live audience's `ready` still waits for earlier uploads to load, though it is in force.
- An addition is dated after its user's last erasure. If that has a false date in the future, the member stays until then and `member_ttl` more, unless erased again.
- After a restore, a store that was not emptied keeps the additions that the books lost, until they expire or are erased. Regions may then differ. That was [fixed later](bug-restore-keeps-lost-additions.md).
- The ration bounds the ledger's disk, but is far more than a profiles node that is its own store can hold. A flood that fills one stops the region's capped and targeted campaigns until the audience is deleted.
- No addition was fed to a Valkey, or to a cluster. No test covers the win log being kept for a `member_ttl` that is longer than `win_retention`.
- Additions are not in the simulator. They move no money.
