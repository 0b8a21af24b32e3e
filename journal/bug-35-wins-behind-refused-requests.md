# Wins behind a refused request were never read

**Found by** an independent tester, which was a model.

**How it showed.** After a space in a URL, 17 KB of cookies or a bad `Tamberlane-Received`, none of ten wins on the same connection was on record.

**Cause.** The reader gave up on a connection after every refusal but that of a large body, though these faults leave no doubt where the request ends.

**Fix.** Such a request is refused and skipped, as a large body already was. An oversized head is read on line by line for its framing, and a line of any length is dropped as it comes.
The refusal is still the connection's last answer, so only notices behind it have an effect.

**What was rejected.** Looking for the next thing that reads like a request after any fault. Text in a body could then become a notice. So nothing is read behind a control character, a malformed header name, a doubtful length, bad chunks or oversized trailers.

**Test.** `RequestReaderTest.skipsAFaultyHeadWhoseRequestPlainlyEnds` and `readsNothingBehindARequestOfDoubtfulLength`.

**Cost.** None known.

**What can't be fixed.** Behind a request of doubtful length, no byte is known to start a request. `KnownIssuesTest.aWinBehindARequestOfDoubtfulLengthIsTaken` shows it.
