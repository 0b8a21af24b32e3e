# Several imports at once over slow links still stop the bidding

**Found by** an independent tester, which was a model, while it tried to break [the fix for one import](bug-import-on-slow-links-stops-bids.md). It was [fixed later](imports-share-one-window.md).

**How it showed.** Links between three ledger nodes carried 0.2 MB a second, and 1,600 campaigns of 3.5 KB were split over several imports. Another campaign's longest gap in bids was 0.2 s with three imports, 2.7 s with four, 7.3 s with six and 21 to 24 s with eight. A pause then took 7 to 9 s, and in two runs of three some imports ended with 503. On b6e10370 four imports made a gap of 24.8 s.

**Cause.** Each import has its own `ByteWindow` of at least 128 KB. Each also takes the others' queue for the ledger's own pace, and so grows.

**Not fixed,** and no fix was run. With one window for a node, imports must wait for each other's batches, so one shard without a leader would hold up another import's cuts. Imports through different nodes would still add up. The limit belongs at the shard's leader, and that change was too large to test before the release.

**Tests.** `ByteWindowTest.eightEditsAtOnceGetAShortQueueToo` is expected to fail. `ledger_imports_at_once_stop_bids.py` shows it on real processes, and CI does not run that.
