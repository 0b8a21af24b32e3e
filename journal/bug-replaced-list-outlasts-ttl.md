# A list that is being replaced outlasts its ttl

**Found by** reading.

**Cause.** A region keeps the old list until the new one has loaded. Only the ledger knew when a list ends, and it forgets a list that is replaced.

**Fix.** The catalog has each list's end, and the feeder takes an old list out of force at that time. At first it emptied the list, which [lifted its blocks](bug-renewed-list-lifts-block.md).

**Test.** `FeederTest.theOldListEndsOnTimeAndItsAudienceIsThenUnknown`. It was not run on real processes.

**Cost.** It waits for format 8, since an older bidder would work out another digest for such a catalog.
