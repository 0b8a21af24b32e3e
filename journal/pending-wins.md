# One set of pending wins

## What holds today

A bidder never refuses a win that has arrived whole. One that has no receipt in time joins `PendingWins`, which keeps each
distinct win once and offers it to the disk and to the ledger until one of them takes it. When 180,000 notices of a shard are
only in memory, the listener stops reading further ones, so their senders wait.

Wins are forwarded from memory. The disk is written behind, and is read only for what an earlier process left, and for the
newest segments once more than 200,000 wins are on it.

## The problem

Three runs on `8187283` lost wins that had reached a bidder:

| Run | Lost | Why |
|---|---|---|
| The disk is full for 5 s, sound for 30 s, and the bidder then restarts gracefully | 100 of 200 | A batch was offered to the disk once. After that only the ledger could take it |
| Syncs of 1 s, no broker, and 900 connections of repeats | 576 of 1,001 | Repeats counted against the 200,000 places, and past those a win was refused and not kept |
| A sync stalls for 18 s, and then lands | 1,000 of 1,000 later wins | Wins whose write landed late still counted as only in memory |

They were one fault. A waiting win was known to six classes, which were joined by futures: `Batches`, `NoticeCommitter.Attempt`,
`NoticeSender`, `UncommittedWins`, `SpoolWriter` and `SpoolForwarder`. Each had its own idea of where the win was, and a state
that none had planned for, such as refused and later written, belonged to none.

## Options

| Option | Outcome |
|---|---|
| Retry the write in `giveUp`, and count repeats apart | Not built. It mends the three runs, and adds a seventh place that knows of the win |
| One ring of bytes with positions, from the request thread to the disk. A receipt is a position, and a repeat is a rewind | Not built as such. Receipts do not come in order, since the leader takes the oldest wins of the whole fleet first and holds some for a search. A ring also keeps repeats, which was the second fault. And a broker must go on serving the batch numbers of `8187283` |
| **Two states: awaited, and pending** | Chosen. An awaited batch is untouched bytes with its senders. Only a batch that is given up is unpacked, and only then are repeats looked for, so a healthy win pays nothing for this |
| Forward from the disk, as before, and from memory only when it fails | Not kept. That is two paths, and the reader had to race the writer for the open segment |

Positions remain where they help. A sender waits until no batch up to its position is only in memory, which also covers the
repeat of a win whose first copy is still being written.

Since the committer now names the segments, and does one thing to each at a time, `Spool` needs no lock and no queue.

## Relatives that were mended with it

- One unreadable segment held up all later ones. It is now tried again every 5 s while the others go on.
- A disk with a little room never took a large group. After a refusal it is offered one segment's worth.
- A graceful stop gave up on wins in memory after 8 s. It now waits until the node's own limit of 25 s.
- The key that told repeats apart left out the epoch, so after a restore two different bids could have counted as one.
- Wins beyond the 200,000 were claimed until the last of them had committed. Each segment now leaves the sums when it is read back.

A segment that is read back is checked for repeats only within itself. We first meant to check it against the whole set. But the
other copy may be only in memory, and the segment would then be deleted under a sender who had been told that it was safe.

## How it is checked

On real processes, the first run above now records 200 of 200 wins, and the second 1,001 of 1,001.

`SickDiskTest` has the three runs on a model disk, and a flood that fills memory while the disk is stalled. The simulator fails a
run in which a refused win stays only in memory beside a sound disk, and two mutants show that it would notice: one never offers
a win again, and one takes different wins for repeats.

## Left open

A bidder that is killed, or stopped for good, while it has neither a ledger nor a disk loses the wins in its memory. Their senders have had 503 or no answer.
