# Imports share one window at the leader

**The problem.** Each import sized its own two windows from its own commit times, and took the others' queue for the ledger's pace. On links of 0.2 MB a second, [eight at once](bug-imports-at-once-stop-bids.md) stopped another campaign's bids for 21 to 24 s, and delayed a pause by 7 to 9 s.
No window could help with one large campaign, which was one log entry.

**The decision.** The leader is the only place that sees all imports, so `BulkWindow` is there, with the old byte window's rule at half its sizes: it starts at 64 KiB and allows 0.25 s of queue. `ByteWindow` and `CommitWindow` are gone.

A window at the leader alone would only move the queue in front of it, where 40 imports could wait past their 10 s. So each commit's answer carries the window's size as credit, and a node keeps all its imports for that shard within it. They guess nothing. Window and credit start small again after 3 s without a commit.

A campaign that exceeds both the credit and 128 KiB goes ahead in pieces, which the books keep until its write names them. We also thought of splitting entries in the Raft appender. But a follower applies entries in order, so a renewal would still have waited for all of the large one.

## Measured

`ledger_imports_at_once_stop_bids`, at 0.2 MB a second, one run each on four processors. The first row's old figures are the earlier entry's.

| | Gap in bids, 3ed93135 | Now | A pause, 3ed93135 | Now | The imports now |
|---|---|---|---|---|---|
| Eight imports at the leader | 21 to 24 s | 0.1 s | 7 to 9 s | 1.0 s | All made |
| Eight over three nodes | Not run | 0.1 s | Not run | 0.2 s | All made in 49 s |
| Two campaigns of 2 MB | 24.6 s | 0.1 s | 503 after 10 s | 0.1 s | Made in 23 s, where both had got 503 |

**The cost on good links.** Three ledger nodes in three regions, 20,000 campaigns of about 1 KB sent to a follower, in seconds. Old and new ran alternately on four processors. The new build also has the links' new lanes, and we did not separate the two.

| | 3ed93135 | Now |
|---|---|---|
| Creating them | 4.3, 4.6, 4.4 | 6.5, 5.9, 6.3 |
| The same file again | 1.1, 1.2, 1.1 | 1.9, 2.0, 2.3 |
| A new price for each | 2.4, 2.1, 2.1 | 2.3, 2.7, 3.2 |
| One `PUT` of 2 MB | 0.4, 0.4, 0.4 | 2.6, 2.5, 4.8 |

The unchanged file now needs a commit, for its [marks](fences.md). The rest is probably the slow start, which takes a round trip for each doubling. A faster start would win it back, and overshoot further on a slow link.

## A slow ledger, or a shared link?

When even the least window is late, the ledger may be slow for another reason, or other shards may be filling the same link. A shard can't tell which. If it always assumes the first, shards outgrow each other without limit, so it takes at most 1.4 s as the ledger's own pace.
In the model, four shards on one link of 0.2 MB a second then queue for under 2.5 s. With 1.5 s they just exceeded that. With 1.25 s, which we had first, a ledger whose commits take 1.5 s imported only 64 KiB a commit, as a reader, a model, pointed out. That now begins at 1.65 s, where the old window kept growing. We chose the bids over the import.
One window for all the shards that a node leads would settle both, but needs fair turns between their threads, and was not built.

**Also left.** A link that collapses in the middle of an import may have up to 6 MiB in flight.

**Tests.** `BulkWindowTest`, `BulkFlowTest`, `OrderedEditsTest` and the script, with `--everywhere` and `--large`.
