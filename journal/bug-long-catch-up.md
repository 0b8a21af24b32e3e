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
The test is `ledger_slow_link_never_catches_up`, which CI does not run. One entry that takes over 30 s to cross, such as 8 MiB at under 0.3 MB a second, would still be sent again and again.
