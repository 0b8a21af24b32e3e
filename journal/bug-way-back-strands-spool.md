# One spooled win with fees stranded the others after the way back

An independent tester, which was a model, went back to 0.4.0-beta.1 by the backup, with eleven wins in a spool, of which one had fees. None of the other ten came on record, and their campaign did not bid again (`ops_way_back_strands_spool`).

**Cause.** A record with fees started with 92. The old bidder takes that for a later format, gives up the whole file so as to lose nothing, and claims its money without end. A restored ledger holds claimed campaigns back. Any record of format 9 did the same to 0.3.0-beta.3.

| Option | Verdict |
|---|---|
| Keep such wins in files whose names old releases pass over | The first plan. But 0.4.0-beta.2 goes by the same names, reads fees, and is a release to which a fleet can roll back. It would then have left wins that it forwards today |
| Give their records another mark | The same |
| **Put them in records of their own, under the header 8** | Chosen. A release that knows the fields reads them whatever the header says. One that does not finds an unknown field, forwards the other records, and keeps the file as `*.damaged` |

**Fix.** `PackedNotices.byOldestReader` splits each batch of a segment or a page, and `Wire.encodeForSpool` writes the header. This suits only fields that an old reader is sure to notice, so a later format keeps its own header.

**Test.** `SegmentsTest.aWinWithFeesHasARecordOfItsOwnThatStopsNoEarlierRelease`, and the script, which runs the old release.

**Cost.** A batch with such wins is packed once more, on the spool's threads. After the way back, the wins with fees are not forwarded by themselves at the next upgrade. The operator must put their file back under an unused number.
