# Frequency caps and audiences

## The problem

One user won 60 impressions in 60 requests, and no advertiser could retarget. Both need state for each user, which no bidder can hold: a day's capped users would take 0.7 to 6 GB in each of 600.
So a request must ask a store, and everything else in the bidder is built on never waiting. A store also fails in ways that look like an answer. An emptied one says that nobody has seen anything.

## What a bidder may believe

| Option | Why not, or why |
|---|---|
| Bidders write wins to the store | A repeated notice counts twice, and an emptied store can't be rebuilt. |
| A mark with the feeder's wall time, good for 10 s | Needs three machines' clocks to agree, and promises 2 s while allowing 10. |
| A key with a relative expiry | A write that waited in a frozen server's socket would vouch for it after the thaw. |
| **A seal with an absolute expiry on the store's own clock** | Each write returns the server's time. The seal ends 2 s after the feeder *asked* the ledger. |

These were weighed on paper, and only the last was built. With it the 2 s are a condition of bidding, and not a hope about lag. The price is that capped campaigns pause whenever any shard has no leader for over a second or so.

The seal is read by the same `MGET` as the profiles. In a cluster that needs one slot, so users fall in 256 buckets with a seal each. A turn's users then take about one command each, where a single server takes one for all.

A failover or a start from an old file loses a suffix of the writes, and the next write would seal over the hole. So each write replaces a random token and requires the one before.
Comparing the stored progress was the first idea. It fails because a batch takes many commands, and a failover between two of them leaves the progress as expected.

## Where lists live

The first design kept them on the profiles nodes' disks, which needs replication, repair and backups of their own. The history log has all three, but can't free a replaced list for a year, or erase a member.
They are pages of the first shard's books, at 8 bytes an id. That took one small class, and backups, restores and the loss of a region needed no code. The cost is heap and snapshot size, hence the limit of 60 million ids.
Going beyond that means a block log for lists, with compaction.

A profile names the *list*, and a catalog says which list each audience has, so a replacement is one write. The seal carries the catalog's digest. Delays were considered in its place, for bidders to poll the catalog and for replicas to catch up,
and each left a window after a flush or a failover.

**Wrong guess.** Progress was tied to the books' epoch alone. A ledger node with a wrong user key leaves the lists out of its catalog, the sweep drops their entries, and with the right key back they passed as loaded. Progress is now tied to the key too.

A restore takes the ledger back to before some erasures. So each profiles node keeps them on its disk, and hands them to books of a new epoch before it takes a batch from those.

## The wait

A request is matched as if it needed no profile, and waits only if its best match does. It is then copied, and parsed and matched again with the answer.
Keeping the parsed request would save that, but it is one large reused object that points into the worker's input buffer.
A campaign with audiences is filed under each, and under one key that stands for any. The first pass uses that key, and the second the user's own audiences, so neither walks all retargeting campaigns.

The store's client has a thread of its own, so the request thread makes no garbage, and Lettuce brings clusters, passwords and TLS. No client of our own was built or measured.

**Wrong guess.** Answers mostly arrive while the worker naps, and that work was counted as idle time. The thread then chose turns for half its real load, and the balance between threads was as blind.

## Figures

One bidder thread bid on 15,000 requests a second for 10 s, in turn without caps and with a cap on every campaign. These are CPU microseconds an answer, after a first pair of runs that warmed up.
They were taken before the work in naps was counted, on four processors of a machine that was overloaded.

| Store | Bidder, plain | Bidder, capped | Node and store, idle | Node and store, capped | Requests that got no profile in time |
|---|---|---|---|---|---|
| Valkey | 34.7, 38.7, 40.4 | 52.1, 53.9, 51.7 | 9.8, 8.2, 6.0 | 8.9, 9.4, 8.6 | 3.4% |
| The node's own | 43.8, 33.0, 34.1 | 51.5, 48.5, 46.1 | 3.2, 2.7, 3.1 | 17.9, 6.1, 9.7 | 2.3% |

The aim was 70% of the plain bidder's answers for a CPU-second, and this is 57% to 67%. Valkey itself took only 3 µs. About 13 µs are the bidder's, and were not profiled: the second parse and the hand-over between threads are the suspects.

The aim of 15 ms for p99 is not shown. Whole runs had a p99 of 170 ms or more with and without caps. The median went from 5 ms to 10, which led to the fault in the naps.
A second attempt, after that fix, met a still busier machine. Its quietest seconds had a p99 of 9 ms without caps and 17 ms with them. While the processors were starved, capped runs answered far fewer requests in time than plain ones.

The usual time from a win until it counts was not taken, though `lab/measure/users.py delay` is written for it. The tests hold it to 2 s across two regions. Nor was the share above a cap of 3 measured, with prompt notices or slow ones.

## Left open

- A rebuild reads every win of the longest cap's time through one ledger node. At tens of thousands of wins a second that takes hours, so a large store needs a replica.
- A request with no id, or with the store down, tries each capped campaign that matches before a cheaper one bids. A bit in the postings would skip them.
- One profiles node feeds a region. A second is safe, since the tokens refuse its writes, but the two would keep restarting each other.
- Caps are not in the simulator. They move no money, and `StoreFaultsTest` audits them on real processes.
