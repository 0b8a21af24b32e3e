# A replica that caught up slowly restarted its snapshot, and deposed its leader

**Found by** independent testers, which were models, as two leads from reading the code. We reproduced both with replicas in one process, on real sockets, and not on separate processes.

**How it showed.** An empty replica got a snapshot of 32 MB through a relay that buffers 4 MB and passes on 0.5 MB a second. The snapshot broke off and began again. And if the leader answered none of its polls, the other replicas fenced that leader off, though all of them heard it.

**Causes.**

- The leader's probes share a connection with the snapshot. Two that time out make it dial anew, and a snapshot can't resume.
- A replica polls afresh every 10 s until it has caught up, in case its floor was an entry that is now lost. That poll fences off a leader that is not among the first to answer. It has none of the first poll's 2 s of waiting, so by our reading a leader that is merely distant could be hit too.

**Fix.** A probe's time-out does not count while a snapshot has moved a chunk in the last 30 s. A replica polls afresh only after 10 s without a message from a leader. Any leader that it may follow has a log that reaches its floor, so that poll could gain nothing.
Probing over the heartbeats' connection was rejected: nothing would then notice that the main one alone had died.

**Tests.** `LongCatchUpTest` has both, and both failed first.

**Cost.** A connection that goes silent in the middle of a snapshot is dialled anew up to 30 s later.

## The same with the log

A tester, also a model, showed on real processes that the fix covered only snapshots. Behind 0.5 MB a second, a follower was sent 68 MB for an import of 14 MB and never caught up: an append held up to 12 MB, and each new dial lost it whole.
An append of several entries now holds at most 1 MB. With 256 KB or more unanswered, appends count as a transfer just as a snapshot does, and each answer counts as a chunk. The cost above now applies to those too.
The tests are `ledger_slow_link_never_catches_up`, which CI does not run, and `SlowLinkTest`, whose stalled stretch of log fails if appends count as no transfer.

## One entry that is slow to cross

We found by reading that progress was still known only by answers. An entry that took over 30 s to cross was sent again and again, and so was one under 256 KB that outlasted two probes. One shard's end of a transfer also ended every other's.

**Fix.** While bytes arrive, the receiver sends an empty HTTP/2 frame of a private type each second, which every release discards. A probe's time-out counts only if its connection has brought nothing for 3 s, or for 30 s while any shard has a transfer. These receipts replace the count of chunks.
Doubling the 30 s after each broken transfer was rejected, as it sends the entry several times and makes a dead connection slower to notice.

The win log and the history had the same fault: 4 MB had to cross in 10 s. A fetch that only timed out now doubles that, up to ten minutes, and one that succeeds sets it to twice what it took.

**Tests.** In `SlowLinkTest`, 240 KB at 16 KB a second was sent twice before the fix. `PeerCopiesTest` has the fetch, with a pretended link. Neither case was run on separate processes.

**Cost.** One small frame a second on each busy connection. A follower of an earlier release sends no receipts, and keeps the old limit. If the only peer with a block has a hung disk, a fetch waits up to ten minutes before it asks again.

## The longer wait held up repairs

A reviewer, also a model, read that the doubled time applied to every peer. After a spell in which only a hung peer was connected, a fetch waited 600 s for it before it asked one that had come back.

**Fix.** A fetch waits 10 s for each peer again. A call that outlasts that is kept, and the next fetch of that offset takes up its answer. A time for each peer alone would not do, as peers are asked in turn.
Our first version kept every call for ten minutes, but a full link drops answers. So a call is made anew after 20 s, or twice what that peer's last one took.

**Tests.** `PeerCopiesTest`. A test of the old code showed the 600 s.

**Cost.** A late answer that nobody comes back for, of up to 4 MB, stays in memory until a fetch at least 20 minutes later.
