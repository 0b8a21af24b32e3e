# An import over very slow links between ledger nodes stops the shard's bidding

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** L5, and R23 for the pause. It takes a badly degraded network: docs/sizing.md plans for 12 MB a second between regions at full load, and names no least bandwidth.

**Trigger.** Every connection between three ledger nodes carries 0.2 MB a second, through a proxy that drops nothing. 10 MB of campaigns are imported.

**Effect.** An unrelated, funded campaign made no bid for 14, 22 and 28 s in three runs. Pauses got 200 after 3 and 9 s, or 503 after 10 s. In the run that watched them, the paused campaigns stopped bidding within 2 s, and the term did not change.
At 0.5 MB a second the longest gap was 0.7 s. The processors were busy, so the times are rough.

**Cause** (from reading). A bulk edit keeps at least four batches of 512 KiB in flight (`CommitWindow.FEWEST`, admin/campaigns/CommitWindow.java:10, and `BulkCommit.java:25`), however long they take. Renewals and edits queue behind those 2 MB in the log, and the permits run out.

**Control.** The same links with no import: a gap of 0.1 s, and the pause gets 200 in 0.1 s.

**b6e10370.** The same: 22 s.

**Script.** `ledger_import_on_slow_links_stops_bids.py`, about 80 s. `RATE` sets the bytes a second.

**Fix.** Fewer batches would not do, as one takes 2.6 s on those links. `ByteWindow` limits the bytes in flight, and a batch is cut to a quarter of that. It starts at 128 KB, at most doubles in a round trip, and shrinks when a commit takes 0.5 s longer than the quickest.
If even 128 KB is that late, the delay is taken as the ledger's own. Otherwise an import into a ledger that has slowed for another reason would crawl.

**Tests.** `ByteWindowTest` runs the window against a modelled link. In the script the longest gap is now 0.1 s, and the pause gets 200 in 0.7 s. With the import sent to a follower they were 0.1 s and 0.9 s.

**Cost.** A large import takes four more round trips to reach its former window. We did not measure its speed.

**Left.** A campaign is never split, and the window tries twice its least size. At 0.1 MB a second the model's queue reaches 2.5 s.
