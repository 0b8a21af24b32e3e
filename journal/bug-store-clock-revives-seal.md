# A store that restarts with its clock behind revives an old seal

State: Fixed.

Found by an independent tester, a model.

**Promise.** R37 and U23: a store that is stale or set back lifts no cap. U37: a store has every erasure before it is used again.

**How it showed.** In `users_store_clock_revives_seal`, Valkey and the profiles node are killed, as when their machine crashes. Valkey starts from its last dump, with a clock that is ten minutes behind. Nothing feeds it. A user who has since filled a cap gets 38 or 39 bids in 40 requests, and one who has since been erased is targeted in 32 to 38. With a right clock neither gets any.

**Cause.** `ValkeyStore.WRITE` ends a seal by `PEXPIREAT`, so only the store's wall clock limits its life. `LookUps.answer` believes any seal that it finds, and never holds its `wallMillis` against the ledger's time or against newer seals. It lasts until the profiles node is back, or that clock has caught up.

**Relatives.** These are from reading. No dump is needed if the clock steps back within 2 s of the feed's stopping. `ClockCorrection` takes the old seal's time for the ledger's, and so dates capped bids and wins too early.

**Fix.** A seal ends in its maker's monotonic time. `Renewals` believes one only within 2 s of seeing that advance, and starts afresh when it goes back or after a silence. A seal that is not believed corrects no clock. The books' time in the seal was the first idea, but that may stand still while seals are renewed.

**Test.** `LookUpsTest.aSealCountsOnlyOnceItsMakerIsSeenToRenewIt`, which failed first.

**Cost.** Eight bytes for each seal, and one more renewal's wait when a store comes back. Seals of an older profiles node are believed as before.
