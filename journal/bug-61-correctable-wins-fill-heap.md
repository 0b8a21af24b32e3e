# Wins without their multiplier ran the ledger out of its heap

**Found by** an independent tester, which was a model.

**How it showed.** An exchange stated a multiplier in its requests and left it out of its notices. A ledger node with the documented 2 GB ended after 21 to 26 million wins, which is about 20 minutes at the usual rate, and could not start again.

**Cause.** Each win that could still be corrected was an object and a hash entry, about 75 bytes, until the horizon. Late write-offs took the same path.

**Fix.** Such a win is a packed note in the [archive](bug-06-win-counted-twice-after-retention.md), whatever its kind. At most 32 MB of notes are in memory, over all shards. When that is full, the fullest minute goes to the history, and a later notice reads it from there.
Books that are still at format 5 can't do that, but hold their wins in the same packed form. So a snapshot that filled the heap starts, and can be upgraded.

**A relative.** The money that is kept for such wins had three objects for each account and period, which with 40,000 campaigns is nearly one set for each win of a window. It is now a map of numbers.

**What was rejected.** A bit for each win, and a search of the win log for each correction: a search takes seconds, so an exchange that corrects every win would live in its bidders' spools. Packing alone still grows with the rate and the horizon.

**A wrong first try.** A section's notes were an unsorted run, to be scanned, since usually about one bid in twenty wins. In a load test every bid wins, and a replica with an empty disk could hardly catch up. A correction took 15 µs.
With a sorted table and a cache of records it takes 1.3 µs, on a busy machine and with 1.5 million wins, most of them in the history.

**Test.** `ManyCorrectionsTest.theBooksDoNotGrowWithWinsThatMayBeCorrected` and `SmallHeapTest`. The tester's script now takes its 30 million wins in 2 GB.

**Cost.** Format 6. About 11 bytes of history for each such win, 5 if it is unpriced or zero, and 5 more when it is settled.
