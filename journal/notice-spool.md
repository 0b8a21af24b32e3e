# Notices that the ledger does not commit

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
