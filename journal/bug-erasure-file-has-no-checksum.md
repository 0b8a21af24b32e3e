# A damaged file of erasures is believed

**Found by** a reader of the code, a model. Another found that the manual said both that a profiles node can start empty, and that only it has the erasures after a restore.

**How it would show.** One flipped bit made an erasure name nobody, so a restore brought that user back. A garbled date would have gone into the books, and dated every later list.

**Fix.** `MirroredRecords` keeps a second file with a CRC32C for each record, and mends either file from the other. The first keeps its layout, so a node can go back to the last release.
A record that both have lost is copied again if the books are still of the same epoch. Otherwise the node hands in the rest and does not report, so no audience is targeted until an operator has acted.

Checksums within the one file were weighed. A damaged checksum then looks like a record of the last release, and nothing could be mended.

**Tests.** Two in `ErasureKeeperTest`, which flip, zero and delete each file before a restore. On the old code the first flipped bit put an invented erasure into the books.

**Cost.** A second sync for each batch of erasures, and 20 bytes for each.

**What no system could do.** If the ledger's disks and all profiles nodes' are lost together, no copy is left of an erasure that came after the backup.
