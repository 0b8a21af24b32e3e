# Notices that the ledger does not commit

The spool's files and its time-out are as below. [Pending wins](pending-wins.md) has replaced the way that wins reach it and leave it.

**Problem.** A win is acknowledged only once a quorum has it. Some exchanges never retry a 503, so a region that is cut off
must keep its wins itself.

**Options**, weighed and not measured:

- *Write every win to disk first.* No win is lost if the bidder dies while waiting. But that exchange has had no answer
  either, and each healthy win would pay an fsync.
- *Spool at the broker.* Brokers would gain lasting state, and a bidder that has no broker would still lose wins.
- **Spool at the bidder, after a time-out.** Chosen. The healthy path touches no disk, and the 503 follows the fsync.

The time-out is 2.5 s, to outlast an ordinary election of about 2 s. A batch is repeated every 750 ms, and at once when the
broker changes. The ledger tells repeats apart, so the spool needs no cursor: a segment is sent whole and then deleted.
Each shard has its own spool, or one shard without a leader would hold up the wins of the others.

**Losses wait for their receipts too.** Answering them at once would be cheaper, but then a win sent after an acknowledged
loss could overtake it, and 204 would mean two things.

**Damage.** Stopping at the first bad record is right for a torn tail, but drops sound wins after a flipped bit. Each record
starts with a mark, so the reader searches on. A damaged file is set aside, not deleted.

**A full disk** leaves the wins in memory, still being forwarded, up to a limit.

**Test bids** carry a token that reserved nothing, so any bidder can answer their notices without the ledger.

## A sick disk

Once the ledger [waits for spooled wins](win-overload.md#watermarks), a spool that sticks matters to the whole shard. Four independent checks in a row each
found a fault here, and the third's were made by our fix for the second's.

| Fault | Effect | Now |
|---|---|---|
| A segment can't be deleted | It was forwarded every 5 s for ever. The shard's periods stayed open for 107 s, until the folder was writable again | It is done with once it commits |
| A write stalls | Its wins were neither on disk nor on their way, and one was written off after 22 s | After 5 s they are forwarded from memory |
| The same, with older segments waiting | The reader waited for the writer's lock, and a win was written off after 14 s | The reader takes a segment up to its last finished append. An append that it overtakes is made again in a new one |
| `stat` fails | `File.length()` gave 0, so two wins were deleted unread. `Files.exists` hides errors in the same way | The writer counts its own bytes, and any error but a missing file is retried |
| Deletes stall | Each held a carrier of the virtual threads, which also dial brokers | One platform thread deletes |
| A file is missing for a moment, or shrinks | It counted as empty, and could be deleted unread | A missing one is logged and left alone, and a short one is set aside |

A file for each append would have needed no lock at all. We did not build it: a five-minute partition would leave some 12,000 files, forwarded one a round trip.
