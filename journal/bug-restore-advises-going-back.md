# `ledger restore` advised going back to a slow clock

State: Fixed.

**Found by** an independent tester, a model, in the [fix of a backup's false date](bug-restore-keeps-false-date.md).

**Promise.** A campaign is never charged above its daily budget.

**How it showed.** A backup was restored on a clock that was a day slow. The command said to run `ledger confirm-time --back`, which opened yesterday's budget. $10 was billed on a budget of $5.

**Cause.** The advice named no condition but the wait. Slow clocks and a backup's false date give the ledger the same input, and only the second calls for going back.

**Fix.** `ledger restore` says to check the clocks, and to correct them and restore again. While a shard waits, `confirm-time --back` takes its own machine's clock as a witness, and refuses ledger clocks that are over a minute behind that.
At first it passed over shards that were still starting, as a tester found. It now waits up to 30 s for them.
If that machine is just as slow, or the API is called directly, nothing can tell, and the operator's word stands.

**Test.** `ConfirmTimeCommandTest`.

**Cost.** One more call. Run on a machine whose clock is ahead, the command is refused until that is corrected.
