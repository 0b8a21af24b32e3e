# A slow backup, or a snapshot from the leader, doubled the heap

**Found by** an independent tester, which was a model, on real processes: `stress_slow_backup_kills_node` and `stress_woken_follower_runs_out_of_heap`. The second was already a known lead.

**How it showed.** A node whose campaigns filled half its heap exited at an advertiser's pause during a slow backup. Such a follower also exited when it woke from a freeze and got a snapshot.

**Causes.** A page that changes before a snapshot has written it is copied, and a campaign's page has its whole offer. And `ShardBooks.restore` read the new books while it still held the old.

**Fix.** A frozen campaign page keeps its terms and offer by reference, since neither ever changes in place. That leaves offers which an edit replaces, and the pages of wins. So a backup also writes its books to an unnamed file first, and pins pages only for as long as the disk takes.

A replica drops its books before it reads the new ones, under their lock. A call that has waited 350 ms gets 503, and none sees the blank between. The check of a new snapshot no longer keeps groups, models or uploads.

**Tests.** `OfferCopiesTest.aPauseCopiesNoOfferForASnapshotThatWaits` and `ShardBooksTest` failed first. Both scripts pass, at their quarter size.

**Cost.** A backup needs disk for one snapshot, and sends nothing while that is written. A node's metrics wait while it reads a snapshot. Offers that an import replaces while a snapshot is being written still stay until it reaches them.
