# Passing over the win log's other dates

## The problem

Spend by creative, by hour or with `time_zone`, and `/v1/wins` and `/v1/events` without a cursor, decoded every row that was kept. A report of today cost as much as one of all 35 days.

## The options

| Option | For and against |
|---|---|
| Start at the first file whose blocks are dated within the range | Needs no memory, and helps the first report too. But a block is dated by a time that stands still in outages, and a row by its bidder's clock, so no margin is safe, and a total would be short unnoticed. Not built. |
| A file of bounds beside each segment | Exact, and it outlasts a restart. It must be rebuilt after a refill or a repair, and dropped after a restore, which gives offsets to other rows. Not built. |
| Note the bounds as rows are written | It adds to the applying thread, and knows nothing of rows from before a start. Not built. |
| **Note the bounds of each 16 MB as a scan reads it** | Built, as `WinScans`. It is exact, since the bounds come from the rows themselves, and it stores nothing. |

A part's bounds are its least and greatest time and budget day, and whether it has an event. A scan never passes over the last row, because a download's cursor and the check for expired wins both need one.
The admin tests' shard treats every row as a part of its own, so each of those tests also shows that no report passes over a row that it needs.

## What it gains

A scan for the last of 35 days, in a log of 21 million rows and 624 MB that was in the page cache, on one busy vCPU of an EPYC. It found the same 600,000 rows each time.

| Seconds, in three turns | |
|---|---|
| Before | 6.11, 5.66, 5.19 |
| The first scan, which notes the bounds | 7.38, 5.90, 6.07 |
| Later ones | 0.32, 0.19, 0.19 |

The routes themselves were not timed on a long log.

## What stands in the way

- The first report after a node starts, or takes a snapshot from another, still reads everything. One that is given up keeps the parts that it has read, so repeating it gets further.
- A report still decodes every row of its own dates, for all campaigns. At 20,000 wins a second that is 1.7 billion rows a day, and only totals kept outside the books can make it quick.
