# A ledger node's stop could hang for good

**Found by** `LedgerTest`, which once did not end. We took a dump of its threads before we killed it.

**Cause.** Ratis closes a log by taking its write lock, and then waits for the thread that evicts its cache. That thread was waiting for the same lock, in a way that no interrupt ends.
A real node would have exited with status 70 after its drain's 25 s. In a test there is no such limit, so it would have hung CI.

**Fix.** `CacheEviction` ends that thread first, both at a stop and where a damaged log is set aside. Ratis offers no way to do so, so it reads a private field.

**Test.** `FollowerTest.aStopDoesNotDeadlockWithAnEvictionFromTheCache` stages an eviction at that moment, and failed first.

**Cost.** One more private field to check at an upgrade of Ratis, which that test does.
