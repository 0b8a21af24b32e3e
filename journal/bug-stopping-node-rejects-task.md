# A stopping ledger node threw `RejectedExecutionException`

**Found by** an independent tester, which was a model, as a lead. We did not reproduce it on separate processes.

**Cause.** `Batcher` and the endpoint's tick schedule work on the links' thread, which ends while other threads may still have an edit in hand.

**Fix.** Both take a refusal for the node's stop. A hold is dropped, as on a broken link, and an edit that would have to wait is refused as unavailable.

**Test.** `BatcherTest`, which throws without the fix.

**Cost.** None.
