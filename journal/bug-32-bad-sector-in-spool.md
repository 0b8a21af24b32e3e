# One bad sector held back a whole spool file

**Found by** an independent tester, which was a model.

**How it showed.** With EIO on 4 KB of a file, 0 of its 400 wins were forwarded, for ever.

**Cause.** The file was read in one call, and a failure was retried without end.

**Fix.** It is read by blocks. At the third failed read the bad blocks count as zeros, and the file is forwarded and set aside. If no block can be read, that happens only once the disk takes a synced write, since a disk that is wholly away may come back. A file that keeps failing no longer stops the other files' claims from being renewed. A record with a sound checksum that is no message counts as damage, and one of a later format is logged and kept.

**Tests.** `SpoolTest.aSectorThatKeepsFailingCostsOnlyItsOwnRecords`.

**Cost.** Such a file waits 10 s. The records that touch the sector are lost.
