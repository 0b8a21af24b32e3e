# Three faults of a large spool

Two things had been seen once each in testing by models: a spool stalled for 10 s near the horizon, and timely wins were written off when a bidder with 300,000 was killed twice. The slow count was a known issue.

## The stall

The leader held every forwarded batch within a minute of the horizon, in case it needed a search of the win log. It had room for 20,000 wins and dropped the rest. A fast ledger's window is far wider, and the dropped batches came again one silence at a time, until the broker forgot them after 10 s.

At format 6 the archive has every win that crosses the horizon, so only a batch with an older win is held now. `LargeSpoolTest` failed first, with 183,000 of 300,000 on record after 8 s. They now take 2 s.
A shard at format 5, and wins that the archive lacks, still have the limit.

## Claims that asked for too little

Past 200,000 wins a bidder keeps only the sums of its newest files. When it read such a file again, it took all its wins off the sums. But a file can hold more than was summed: wins that were committed while the disk stalled, part of a refused append, or a block that has become readable. Those came off other files' sums, and that much of their money lapsed.

Only the summed wins are taken off now, which their digests tell. Past 6 million the digests are forgotten, and such a file then leaves its sums standing until the spool has been read. `ClaimSenderTest` fails with the old rule.
Its first version failed for another reason, since some of its wins came late, and its second did not fail at all.

This takes a sick disk, so it may not be what the tester saw. Two kills alone lose nothing in `LargeSpoolTest`, which passed before too, nor did 1,500 simulated runs with room for only 10 wins in memory.
On real processes with the fixes, a bidder with 325,000 spooled wins and a 30 s window was killed twice as they drained, for 22 and 15 s, and no win counted as late.
A bidder then claimed nothing of an earlier process until it had read the whole spool, which [has since been mended](bug-unread-wins-claim-nothing.md).

## The count

Claims were counted on the thread that renews leases. That thread now only lists the batches, which don't change. A thread of the spool counts them, and keeps the sums, whose changes reach it in order. The claims have the stamp of the list.
`ClaimSenderTest` holds that thread back, and failed first. Claims leave one tick later, and each shard has one more thread.

`PastHorizonTest` then failed at format 6, as it expected a batch's receipts to count no repeats. That batch has one, and the ordinary path counts it, so the test now expects 1 there.
