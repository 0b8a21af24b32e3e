# The real spool in the simulator

## The problem

Fifteen bug entries have the spool in their name, and the simulator had found none of them. It replaced about 1,100 lines of file handling with a fake of 218, whose appends were atomic and whose sums never failed. A test of a slow restart was green only because of that. And a page of recent wins had no copy, so a kill and one bad sector lost its wins.

## Options

| Option | Outcome |
|---|---|
| Teach the fake more faults | Rejected. It would test a second spool, and not the one that ships |
| An in-memory `java.nio.file.FileSystem` | Not built. The provider's surface is large, and none has unsynced bytes or failing sectors |
| Run the spool's threads as coroutines, to interleave them at every call | Not built. It would cost a switch for each call, and the threads share little |
| **Two small interfaces, `SpoolFiles` and `SpoolThreads`** | Chosen |

The spool moved to `product/escrow`, which the simulator already loads. That module may open no file, so `DiskFiles` and the tests on real files are the bidder's. The spool is also given its logger so that simulated faults print nothing. It was split by job on the way: `Spool` dispatches, `Segments` numbers and inherits, `Segment` is one file's life, `SegmentScan` reads, and `RecentPages` with `Page` is the first write. That last part reaches the rest only through the files that it leaves, so it can be replaced alone.

In the simulator a task takes the disk's time and then happens at once. A crash runs the tasks under way up to a random call, and half of the crashes then lose power. So every order of a task's calls meets a crash, but two threads never interleave inside a task.

A sector is lost for good only where the twin file has the same bytes for good, since nothing survives the loss of every copy. So the simulator can't notice a copy that was never made. `NoticeCommitterTest` and `SegmentsTest` cover that.

## The copy of a page

| Option | Outcome |
|---|---|
| Sync both files for each win | Rejected. It doubles the gap for a loss of power, and syncs already cost 6 to 10% at a small load |
| Sync the two by turns | Rejected. The gap stays, but a light load still pays two syncs a win |
| **Write both at once, and sync the copy every 100 ms** | Chosen. A kill and a bad sector lose nothing. Power and a sector together can lose 100 ms |

Its cost on real processes was not measured. A page still has no sums: they would have the first writer unpack every win, and would help only while the same sector of both files is unreadable. Files of refused wins are now segments, so they got a copy too.

## Mutants

Under random faults, a missing sync needed 281 seeds and an ignored copy 174, and six other mutants had not been caught after seven minutes. A usual seed has only about 70 wins, and many are retried. `SPOOLS` has one bidder, no retries, and a fault every few seconds. It catches all eight by seed 18.

One mutant at first survived 150 seeds of it: deleting a file that could be read only in part. The script mended the sectors before it let notices through, so no such file was ever removed. It now lets them through first.

## What it costs

| Processor seconds, both builds at once on a busy machine | Fake | Real |
|---|---|---|
| 120 seeds of `FAULTS` | 88, 79 | 112, 76 |
| 2 seeds of `OVERLOAD` | 41 | 41 |

The noise is larger than the difference. In a profile, the spool and its disk have 5.7% of the samples of `FAULTS`, and 3.7% of a run of `simulate-delivery`.

## What it found

We expected lost wins, and 1,400 seeds of `SPOOLS` lost none. One seed in 500 of mixed faults wrote off timely wins:

**One unreadable page let every claim of the earlier processes expire.** New claims replace the standing ones, so a start renews none until it has read each file that has no sums. A page that was unreadable in both copies got three reads, 5 s apart, and so held the renewal up for 10 s at each start. Two starts in a row outlasted the claims, and wins in other files were written off.

| Option | Outcome |
|---|---|
| Renew after the first failed read | Rejected. A disk that fails as a whole for a moment would free the money of every file that comes later |
| Claims that only extend the standing ones | Not built. It is exact, but changes the books' rules |
| Sums for pages | Not enough. Sums can be damaged too |
| **Three reads 0.5 s apart for a file that is not claimed** | Chosen. A bad sector is set aside in 1 s. A disk that fails as a whole fails the probe too, and still gets about 10 s |

The price is that such a file's own wins lose their claims after 1 s of errors in both copies, and not after 10. The simulator's check now excuses a win whose file, copy and sums are all unreadable, as the guarantees always have. `OverdueWinsTest.itIsChargedThoughAnotherWinsPageCannotBeReadAtSeveralStarts` failed first.

That excuse was at first too narrow. In one seed such wins went unclaimed for 10 s, their sector came back, and they were then charged from money of the same account that had been kept for another bidder's wins. The books count a win as covered if its taker had any claims standing. Nothing is overspent, but which wins get written off changes. It takes a file, its copy and its sums all failing, so the check now excuses that account's waiting wins. Closing it would take claims that tell the ledger that they are partial, which was not built.

We also tried to require that a timely win which only a page has is charged. Two more seeds of those 500 then failed. Their traces have a failing disk or an unreadable sector, but we did not follow them up, so the check asks only that such a win gets on record.

Two more faults came from reading the code as it was split:

- A file with a torn end and a dead sector was kept for ever, and waited 10 s, even if its copy covered that sector. Only unreadable blocks that overlap a missing record are owed now.
- After a failed write, the next refused wins could have gone to the same dead sector. They go to a new file.

`LONG_RESTORES` failed on 2 seeds of 10, and that was the model's fault. A drain ended as a crash, so a page of committed wins came back late, after a restore. It now closes the spool as a real drain does. One more seed failed because refused wins are now really offered again: a bidder that came back long after a restore brought one late, and it was charged. The check no longer counts the wins of a bidder that stays away as timely.

`OverdueWinsTest` again has sums that are slow or damaged, now beneath the real code.
