# A stop with `If-Match` is refused

**Found by** a reader, a model, which compared the manual with the promises.

**Cause.** An earlier fix made every write refuse a condition that it would pass over. The stop switch has no version, so a client that sends `If-Match` with every write could no longer stop the bidding.

**Fix.** A stop applies. A start with such a header still gets 400.

**Test.** `WriteConditionsTest.aStopAppliesWhateverVersionItNames`, which failed before.

**Cost.** None.
