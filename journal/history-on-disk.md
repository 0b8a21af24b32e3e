# History on disk

## The problem

Final days and changes of budget were part of each campaign's page in the snapshot. With 40,000 budgets changed hourly, that is
88 M changes in 92 days. An outside check ran out of a 2 GB heap within a month. The release's own books, driven that way for
30 days in a larger heap, wrote a snapshot of 810 MB. Each midnight also unpacked and repacked every campaign's days. And only budgets
were on record, so a `bid_cpm` that a spreadsheet had multiplied by a thousand left no trace.

## The options

Only the last was built. The others were reasoned about, and have no figures.

| Option | Why not |
|---|---|
| Pack it more tightly in the heap | At the 28 bytes a change of that snapshot, 92 days are still 2.5 GB, written out again with every snapshot. |
| RocksDB or H2's MVStore | It gives sorted reads, and nothing else that is needed. Copying to an empty replica, repair and backup would be a second mechanism beside the win log's, and its files differ between replicas. |
| A second block log, with a local index | The index must survive a crash in step with the snapshot, be rebuilt after a snapshot is installed, and be checked for damage. |
| **A second block log whose records link backwards** | Chosen. The heads of the chains are in the snapshot, so there is nothing local to keep right. |

## How it works

The books give each record its address, so a pure module decides the bytes and the simulator checks that replicas agree on them.
A record is one block, so a read checks its checksum and repairs it from a peer as a scan of wins does. That costs 25 bytes a
record, of about 80.

With one link, yesterday is one read away and a day three months ago is 90, for each campaign in a report. So a record also links to
the last of the run before its own: eight dates for days, and one date for changes. The files are mapped, since a report makes
millions of small reads. Reading them with a system call each was not built.

A change holds the stored bytes of the offer before and after, and the admin API compares their JSON when it is asked. So a new
field is on record without new code. Comparing as the entry is applied would hold the lock for it, and would make the log's bytes
depend on a build's JSON writer. Targeting and creatives are left out unless they differ.

## What was nearly wrong

- **Migration can't happen when a snapshot is read.** Replicas start from different snapshots, so they would append the same records
  in different orders. Old history stays encoded in the page, replayed entries add to it, and it moves at the first entry of the new
  format. For the 810 MB snapshot, in a 2 GB heap, reading took 5.9 s and moving 14 s, and left 74 MB in use.
- **Ledger time is not safe to expire by.** A restore advances it by a difference of wall clocks. History has an age of its own,
  the sum of the steps.
- **The release promised a change for 92 days after it was *replaced*.** The first draft kept it 92 days after it was made, plus
  the current one. A replaced change is now copied to a third chain, at most once a campaign and day.
- **The newest record must never expire.** An empty replica knows that it has everything only from a block that reaches the end.

## Results

[Benchmarks](figures-at-0.4.0-beta.1.md#history) has the figures. The heap is the same on day 400 as on day 50.

The test of the limit on campaigns found a fault of another kind: the calendar grew its lists one element at a time, so creating 500,000
campaigns took 588 s. The whole test now takes 6 s.

## What it lacks

A report on every campaign reads every record in its range, on one thread. Grouped reports over 92 days in under a second will need sums
for each day, kept as days become final. Each record names its kind, campaign and date, so those can also be built by a scan.
The history on disk grows with the rate of edits, and nothing limits that rate but the log's own speed.
