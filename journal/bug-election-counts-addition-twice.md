# An election counted an addition twice

An independent tester, which was a model, sent 30 additions with no idempotency key, and froze the leader. The audience showed 33 or 34 (`core_election_counts_addition_twice`). The members were right.

**Cause.** A node sends a small command again after 0.6 s, or to a new leader, and the books tell the copy by its key. Every other write without a key gets a random one. Additions got none, because the books keep each key and its result for ten minutes, and a shop may send thousands of additions a second.

**Fix.** From format 10 such a page has a random nonce, and the books keep the last 65,536 of those in a second `RecentMarks`. A copy follows its original within seconds, and few commands commit in between.

**Test.** `LiveAudiencesTest.aCopyThatItsNodeSendsToANewLeaderAddsNothing`, which was written with the fix. The script now shows 120 additions after 120 calls.

**Cost.** About 13 bytes in each such log entry, and by count up to 3 MB of heap and 0.7 MB of snapshot.
