# After a restore, open bids held no money

**Found** by an independent tester, a model. A $50 campaign bid $45 after its backup, the fleet was restored by the manual, and it bid $50 more. Every bid won in its window, and the bill was $95.

**Cause.** The restored books held money only for the backup's leases. Nothing stood for the bids made since, and `bidding start` freed the budget at once.

**Fix.** Nothing says how much those bids hold, and under `asap` pacing it can be the whole budget. So `RestoreWait` grants the backup's campaigns nothing until the restored ledger has run for a window and the grace.
The window is the longest of the backup's and the fleet file's. A campaign waits on while a bidder claims its wins from a spool. For that the ledger's terms call every stamp due, since a bidder would not take a stamp
from the future for one that is closing. Campaigns that are created after the restore don't wait.

The first leader logs the restore in the newest format, whatever the backup's, so old backups get these rules and old logs replay as they did.

**Considered.** Counting the wait from the backup's wall time, or skipping it when the fleet was long down. Both let a wall clock free money. Waiting in the stop switch would have made `bidding start` lie or block.

**Tests.** `OpenBidsAtRestoreTest`, of which 12 cases failed before. The simulator's `RESTORES` now fails a bid that is made while one from before the restore is open, and a mutant without the wait is caught.
`ops_restore_forgets_open_bids` passes.

**Cost.** No bids for the backup's campaigns for a window and up to 25 s after a restore. A restored ledger is at the newest format, so brokers and bidders must be upgraded too.
A window that was raised after the backup, and lowered again before the restore, is known to neither, so the manual says to restore under the longest recent one.
