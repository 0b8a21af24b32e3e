# Summing spooled wins kept them unpacked, and an outage ran a bidder out of memory

**Found by** an independent tester, a model. It is fixed. It came with the sums, and b3ad4fd6 passes the script.

**Promise.** R19, M22: a bidder keeps every win that can't be committed, however long that takes.

**How it showed.** A bidder with two shards and a heap of 128 MB exited with `OutOfMemoryError` after 223,000 of 280,000 wins, while the ledger was frozen.
A class histogram put 150,000 spooled wins at 75 MB of live heap, where b3ad4fd6 needs 15 MB. Each shard remembers up to 200,000.

**Cause.** `SumsFile.append` gave each batch to `WinSums.of`, which read it as a list. `PackedNotices.get` keeps what it unpacks, and `PendingWins` keeps the batch until it commits.

**Fix.** `WinSums.of` unpacks a copy that is not kept.

**Tests.** `spool_sums_keep_wins_unpacked` failed first. `PackedNoticesTest` came with the fix.

**Cost.** A batch that is read later is unpacked a second time. That was not measured.
