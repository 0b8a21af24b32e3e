# After an earlier outage, the next spool hardly drained

**Found by** an independent tester, which was a model.

**How it showed.** One spool drained, and later the broker was frozen for 36 s. With every node up again and the ledger idle, the second spool of 25 MB had lost no file after 100 s.

**Cause.** The first drain left the forwarder's window wide, so hundreds of batches went into the dead link. Afterwards each receipt seemed to have taken the whole outage. That shut the window, and made the sender wait 3 s of silence before it repeated each next batch.

**Fix.** In `NoticeSender`, a batch that was last sent before an outage ended, and at least 10 s ago, is sent anew as soon as the window reaches it, and is timed from then.

Age alone was rejected as the test: behind a slow ledger it would add copies to the queue and make the ledger look fast. Repeating when a link reopens was rejected too, as it misses batches that the broker dropped.

**Tests.** `SickDiskTest.aSpoolThatWasSentIntoADeadLinkDrainsThoughAnEarlierOneHadWidenedTheWindow`, which had 22,500 of 50,000 wins on record without the fix, and the script `spool_stalls_after_later_outage`.

**Cost.** A batch that had survived the outage may be sent twice. After a shorter outage the drain can still be slow until the batches are 10 s old.
