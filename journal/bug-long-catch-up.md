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
