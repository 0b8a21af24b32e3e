# A look-up of an old win raced the history's write, and stopped a ledger node

**Found by** the promise check's `SPOOLS` scenario, whose ledger runs many times too slow. It is fixed.

**How it showed.** A node that had just led stopped with `ConcurrentModificationException` in `Block.of`, under `HistoryFiles.flush`. The job's known issue, a flood that does not begin, was in the same line of the report. Only its narrow pattern kept the crash from passing as that.

**Cause.** The applying thread lets go of the books before it writes an entry's history, so that no reader waits for the disk. A thread that then takes the books and recalls one of those records finds it unwritten, and flushes too. Both walk and clear one list. By reading, they could also write the records twice, and the next append would then stop the node. The replica's log replays either way, so no win is lost. b3ad4fd6 has the same code.

**Fix.** `flush` is synchronized, so the recall waits for the write that is under way. Appends need no lock, as they and recalls both own the books.

**Test.** `HistoryFilesTest.aRecallBesideAFlushWritesEachRecordOnce` runs the race 2,000 times, and failed first with the same exception.

**Cost.** One uncontended lock for each entry.
