# One bad sector held back a whole spool file

**Found by** an independent tester, which was a model.

**How it showed.** With EIO on 4 KB of a file, 0 of its 400 wins were forwarded, for ever.

**Cause.** The file was read in one call, and a failure was retried without end.

**Fix.** It is read by blocks. At the third failed read the bad blocks count as zeros, and the file is forwarded and set aside. If no block can be read, that happens only once the disk takes a synced write, since a disk that is wholly away may come back. A file that keeps failing no longer stops the other files' claims from being renewed. A record with a sound checksum that is no message counts as damage, and one of a later format is logged and kept.

**Tests.** A case in `SpoolTest`.

**Cost.** Such a file waits 10 s. The records that touch the sector are lost.

## What the first fix missed

It took an error of ten seconds for a lasting one. Another independent tester, also a model, made a file's reads fail for 15 s. The file was set aside for good, `spool_bytes` fell to 0, and none of its 100 wins came on record. The build before the fix had forwarded them all.

Only a checksum shows that bytes are lost. A file with unreadable blocks now keeps its place in `Spool` after its other records are committed. `ThreadedSpool` tries it at growing intervals and hands it back through `SpoolDisk.nextMended` once a block can be read. Its name holds the span that is owed, so a restart does not forward the rest again.

Keeping it in `PendingWins` was rejected: one dead sector would have counted as an overdue win for ever. So its unread wins are not claimed while it is set aside.

**Tests.** The `SpoolTest` case, which is now `aSectorThatKeepsFailingHoldsBackOnlyItsOwnRecordsAndOnlyUntilItCanBeRead`, `NoticeCommitterTest.aFileThatWasSetAsideIsForwardedOnceItCanBeRead`, and the script `spool_passing_read_errors_drop_file`.

**Cost.** A dead sector keeps `spool_bytes` above 0 until the operator deletes the file. An older build passes over such a file.

## A sector that never returns

Its wins were still lost, which readers of this entry, who were models, listed as J4.

**Fix.** Each append also goes to a second file, at the same places, and is synced there before its senders are answered. A record is taken from whichever file has it sound. Two copies in one file were rejected: a small append's would share a sector unless it were padded, and an older build would forward both. A page or an older build's file gets its copy when it is first read. A copy that can't be written refuses no win, and a full disk gives copies up, which has no test. A file that is set aside [now claims its money](bug-unread-wins-claim-nothing.md).

**Tests.** `SpoolTest.aSectorThatIsLostForGoodLosesNoWin`, which was expected to fail, and two cases beside it. Two older cases and the script now damage or delete the copy too, or they would meet no fault.

**Cost.** Twice the disk, and a second sync before each 503 of a spooled win. Both files are on one disk, so its loss still loses them.
