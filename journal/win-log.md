# The win log

## The problem

Finance needs a row for every win, summing exactly to the spend, on every replica, after any crash. At 20,000 wins/s and
about 115 bytes a row that is 200 GB a day, far too much for a snapshot, and the Raft log is purged within minutes.

## The options

None but the last was built.

| Option | Why not |
|---|---|
| Keep the Raft log for 35 days, and replay it to export | Holds renewals and repeats too, and a row's charge depends on the state at that entry. |
| An embedded database | A second write-ahead log and compaction, for data that is only appended and scanned. |
| Sync the file with each entry | A second fsync on the path of every permit, for bytes that the Raft log already holds. |
| Send the files inside Ratis's snapshot | A follower one minute behind would be sent 35 days. |
| **Plain files whose end offset is part of the replicated state** | Chosen. |

## How it works

Applying an entry yields the same rows on every replica, so each writes the same block at the same offset. A snapshot
records the end offset, and the files are synced before it is published. That one fact gives the rest:

- After a crash, the replay writes the same blocks over themselves. The first plan truncated the files to the snapshot's
  offset. But a replica that has lost only its snapshot starts from offset zero, and would have deleted 35 days of wins
  in order to fetch them again. Nothing is truncated now; bytes past the end are just not read.
- A replica that is sent a snapshot knows exactly which bytes it lacks. Any peer can supply them, leader or not, even
  one still behind its gate, because only committed entries ever reach the files.
- A block with a bad checksum is the same case, so a scan repairs it in passing.
- An offset means the same on every replica, so a download can resume on another node.

While it fetches, a replica takes entries into its Raft log but applies none, answers no read and can't lead. Applying
meanwhile would bring it back sooner, at the price of tracking holes.

Retention goes by the median of the replicas' clocks, which is in each block. File times would let one wrong clock delete
one replica's wins, and that replica would then export too few rows without knowing it.

At first the oldest file on disk was taken as the start of the log. A lost oldest file then looked like an expired one,
and an export would have been short without an error. How far retention has come is now recorded apart from the files.

## Export speed

An early figure was 208,000 rows/s, against a target of 500,000. Measured again, with rows formatted in batches on up to four
threads, a warm node sent 527,000 to 581,000 rows/s as JSON Lines and 578,000 to 688,000 as CSV, and 388,000 on its first
download. That was 2 M wins, one node, `curl` on loopback, on 32 shared cores at a load average near 40. At a load average
over 130 it fell to 80,000, so a figure without its load says little. A row costs about 4.8 µs of CPU either way.

The profile is flat, and its top line is `Instant.toString`. Caching the date and hour (11c5d20) took formatting alone from about
1.72 to 1.45 µs a row. That is 6% of the whole, and could not be seen end to end, so it was removed.

## What it lacks

There is no index, so an export for one campaign reads the shard's whole log. Old files are checked only when read.
