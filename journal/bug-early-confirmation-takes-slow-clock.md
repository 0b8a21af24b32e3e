# An early `confirm-time --back` takes a restored ledger's slow clocks

State: Fixed in f62d10b5.

**Found by** an independent tester, a model, in the [fix that refuses slow clocks](bug-restore-advises-going-back.md).

**Promise.** While the ledger waits for its time, `ledger confirm-time --back` refuses clocks that are over a minute behind those of the machine that runs it, since they would open a past day's budget.

**How it showed.** Three nodes were restored with clocks that were a day slow. The command ran on a right clock, while two of them were still starting. It succeeded, and the ledger went back 24 hours. Run once the ledger waited, it was refused.

**Cause.** `ConfirmTimeCommand` reads one node's view once, and judges only shards whose state is `AWAITS_TIME`. That node still waited for its peers. The confirmation itself then waited for a leader, and `TimeConfirmation` took the slow clocks.

**Wrong guess.** Starting all three nodes together did not show it, as they had elected a leader by the time the command had started.

**Relatives, from reading.** `HostedShard.whyNotReady` also names an election, a stall or a replay before the wait for the time.

**Fix.** The command reads the view until each shard is ready or waits for its time, and has heard its clocks. `ConfirmTimeCommandTest`'s node is now starting at the first call. No run of the script after the fix is on record.

**Cost.** The command waits up to 30 s, and then fails if a shard is in any other state.

**Script.** `ops_early_confirmation_takes_slow_clock`.
