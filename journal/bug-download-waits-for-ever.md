# A download waited for ever on a node that stalled but answered probes

**Found by** a model that read the code.

**How it showed.** It was not reproduced with a real node.

**Cause.** Only `ledger backup` set a limit on the wait for the next byte.

**Fix.** Every command gives up after ten minutes without one. `spend reconcile` waits 12 hours, since a node sends nothing while it reads past other exchanges' and dates' wins.

**Tests.** `NodeWatchTest.anAnswerThatStallsBreaksOffThoughItsNodeIsAwake` covers the mechanism, and is older. No test waits out the new limits, so none failed first.

**Cost.** The limits are long. Short ones would need the node to report progress, and blank lines in the stream would break readers of JSON Lines.
