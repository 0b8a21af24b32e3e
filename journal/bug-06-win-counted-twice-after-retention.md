# A win was charged or counted twice once its win log had expired

**Found by** two independent testers, which were models.

**How it showed.** A cut-off bidder kept copies of a zero and its price while the exchange's retries were charged elsewhere. It came back after `win_retention`, and the campaign showed two wins and twice the charge. A plain win was counted twice, once as a write-off.

**Cause.** Past the horizon, only the win log could tell a repeat, and users choose how long that is kept. Without it the books wrote the win off. For a zero that left no mark, so the price that followed was charged.

**Fix.** The books no longer depend on the win log. When a minute of stamps passes the horizon, its bitmaps of wins go to the shard's history (`WinArchive`, `WinIndex`), which is already replicated, repaired and backed up.
Every replica reads them there as it applies a notice. The search of the win log is left for bids that were past the horizon at the upgrade, or have left the history. A win that it can't rule out is marked, and nothing that its corrections add is charged.

**What was rejected.**

- Only marking the doubt. It stops the second charge, but a repeat is still counted twice, or a real win is never charged.
- Keeping the win log while a spool may be older. The ledger can't know of a bidder that is down, and one that never returns would keep it for ever.
- A digest that each replica writes as it deletes a file. A replica with a new disk, or a restored one, would lack it.
- A third log that never expires. It would grow by about 5 GB a day for good.

**A wrong first try.** The index of stored hours was part of the snapshot, and `HistoryTest.theBooksDoNotGrowWithTheirHistory` failed. Now the whole index is in the history, and the books keep one address.
A failed read first threw the exception that admin reads get. In an entry, that would have made one replica pass over a command that the others applied. It now waits for a peer's copy, and any other failure stops the replica.

**Test.** `LastingWinsTest.eachWinIsChargedOnceThoughTheWinLogHasExpired`, `HistoryFilesTest`, and the property in `AnyOrderTest`, of whose 150 seeds 132 fail under the old rules.

**Cost.** Format 6. The history grows by about 2 bytes a win and 2 KB for each minute with wins, and backups with it. Applying a repeat may read the disk.
A notice that waits for over 91 days, and for longer than `win_retention`, is still written off without knowing whether it is a repeat.

## Why the rest stays open

Once the archive and the win log have both let a bid go, books that charged it and books that never saw it can differ only in sums, and a notice is right to count in one and wrong in the other. No rule can serve both, so the win is recorded and never charged.
Only keeping more can help. For old bids that is the log that never expires. For those before format 6 it is reading the whole win log into the archive at the upgrade, which is 60 billion lines at the usual load, and finds nothing that had expired by then.
A price that equalled its charge left no line at all before format 6, so nothing can tell that such a win was settled.
