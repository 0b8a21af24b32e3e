# A restore forgot the long windows that were first used after the backup

**Found by** the authors, as a known issue. An independent tester, which was a model, wrote `record_restore_writes_off_long_win`, in which a budget of $20 was billed $30.

## The problem

After a restore, a campaign waited only for the long billing windows in which the backup showed an account. One that first bid in such a window after the backup got its money back after a win window, and bid it again.
The first bids' wins then came in time and were written off, and the exchange's bill could be twice the budget.

The simulator had missed it twice over. `LONG_RESTORES` took each backup only after every campaign had bid long. Its check also remembered each campaign's *last* bid, and not its longest.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Every campaign waits for `max_billing_window` | Each restore would stop the whole fleet for six hours, though no other money may wait for a long window. |
| The operator says which campaigns bid long | Nobody knows, since any request may state an `exp`. |
| No long bid until a backup has its account | New campaigns would wait for the next backup, and an older one may be restored. |
| The first win of a lost long bid starts the wait | It can come hours after the money was bid again. It is kept as a part of the next. |
| **Each bidder notes the window on its disk before the first bid** | Chosen. Bidders' folders already outlast a restore, for their spools. |

## The design

The books have one new rule: a notice from a lost epoch makes its campaign wait for its bid's window, counted from the restore. If the campaign has had money since, that is recalled.
A bidder that finds notes of another epoch sends each as the final loss of a bid that reserved nothing, until it has a receipt. So there is no new message, and no new log entry.

A note is a bit for each campaign and window, and the file is written only when one changes. A bidder already misses a campaign's first request in a window. The sync and the next renewal add about 0.1 s to that wait.
A note ends when its process does, or a day after its last match, and is dropped once the ledger has closed its window. No wall clock is read. Told notes are kept for one more window, in case of a second restore.

The backup's own accounts still count, as they need no bidder. Notes name campaigns by number, so after restores of unrelated backups a campaign may wait for another's window. That costs time and no money.

A tester, which was a model, flipped one byte of the only bidder's file, and $8 of timely wins were written off. So there are two copies.

## What no system can do

If every bidder that made such bids has lost its disk too, or both copies of its notes, then nothing that survives differs between a past with those bids and one without. The first needs the money held for six hours, and the second needs it back in a win window.
The same holds until the first of those bidders is started. This is the assumption that a bidder's uncommitted wins already need, and the first win or loss that arrives still stops the campaign.

## Tests

`LONG_RESTORES` now backs up before a campaign's first long bid, restores while a slow disk is writing, and starts the bidder after the wait. It catches a bidder that tells nothing, one that bids before its note is durable, and books that recall nothing. The notes then hid the old mutant, in which the backup's accounts are not waited for, so some restores now lose the notes. `ops_restore_new_long_window` runs the case on real processes.

## Cost

The books' rule needs format 8, which every restore by this release has. A bidder's folder gains `shard-N.windows` and its copy. Bids that 0.3.0-beta.2 made have no notes.
