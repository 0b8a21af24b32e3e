# A key that was added while a bidder's disk stalled hung the whole bidder

**Found by** an independent tester, which was a model, with `ops_reload_on_stalled_disk`.

**How it showed.** The bidder made no bid and answered no notice for as long as the disk stalled, and 20 wins never came on record.

**Cause.** The fix of bug 33 put the record of signing keys behind a lock that the links' thread takes at every reply. A reload held that lock while it wrote to the disk. The links' thread also wrote the record itself, when the check passed.

**Fix.** The record is read once, at the start, and kept in memory. A thread of its own writes it. A bidder that is refused for its key exits through that thread too, so the wrong value is off the disk first.

**Test.** `KeyRecordTest.aKeyCountsAsRecordedWhileItsWriteWaits` was written with the fix, and the script is what failed first.

**Cost.** One idle thread. A reload no longer fails when its key can't be recorded; the next start asks the brokers.
