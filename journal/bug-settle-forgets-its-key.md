# A late repeat of `ledger settle` undid a later statement

State: Fixed.

**Found by** a reader, a model: the call took an idempotency key and did not remember it.

**How it showed.** After statements of $100 and then $10, a repeat of the first charged wins up to $100.

**Fix.** The first shard remembers the key of a finished call, as it does for changes of members. A repeat states and charges nothing, and shows the days as they are. A call that was cut short is made again.

**Test.** `GroupSettlementTest.aLateRepeatUndoesNoLaterStatement`.

**Cost.** One more commit.

**`ledger vouch` keeps no key.** A repeat harms only a node that has since restarted on an older disk. That disk would lack the key, and the node has no majority to ask.

**Later: it needs none.** The argument showed only that a key can't be remembered. But the call can name what it vouches for. Each run of a node has a random `start`, which `ledger vouch` reads and sends, and a later run answers 409. `LedgerTest.aLateVouchIsNotTakenForALaterStart` shows it.
A bare call is still taken, as a new one, so programs that follow the earlier manual go on working. One with a key and no `start` gets 400, since its key would be a false promise.
