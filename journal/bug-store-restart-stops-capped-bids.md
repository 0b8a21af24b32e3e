# After its store restarts, a bidder makes no capped bid until it is restarted

**Found by** an independent tester, which was a model, with `users_store_restart_stops_bidder`.

**How it showed.** Redis was restarted under load from a dump that took a moment to read. The store was fed again and every node was ready, but the bidder made no bid that needed a profile.

**Cause.** After three failed probes `StoreConnection` closes its reader and dials again. Quick errors such as `LOADING` get there within the second in which requests still ask.
A question that met the closing client threw, or was never answered, and so was never marked as finished. `LookUps` reused only its oldest question, so that one blocked all behind it, and after 256 the thread never asked again.
The fetch of the catalog had a flag that could stick in the same way, and the probe waited for its answer without limit.

**Fix.** Nothing waits for the store's client for good. A question that throws is finished. An unfinished one goes to the back of the queue, and is dropped after 2 s. The catalog is asked for again after 2 s, and a probe fails after 2 s.
The reader is also withdrawn before it is closed. That alone would only narrow the race, since a request thread may already hold it.

**Tests.** Three in `LookUpsTest`: a reader that throws, a question that never ends, and a catalog that never comes. Each failed before the fix.

**Cost.** None. The test that the request thread makes no garbage still passes.
