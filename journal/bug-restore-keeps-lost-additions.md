# A store kept the additions that a restore lost

State: Fixed.

**How it showed.** In `users_restore_keeps_lost_additions`, a user joins a live audience after a backup. After its restore, e23659a7 retargeted that user in 38 of 40 requests, and blocked all 40. A region with an empty store would have done the opposite.

**Cause.** A restore starts a new epoch, which a store is fed from the start, on top of what it has. That suits wins, since a lost win was still an ad that the user saw. An uploaded list gets a new key with each version, so its lost versions are swept. A live list keeps one key for life.

| Option | |
|---|---|
| Empty the store | Caps would forget the lost wins |
| Mix the restore's tag into the list's key | No pass over the store. But a fleet that has been restored already would see its keys change in the middle of an upgrade, with no new epoch, and its block lists would read as empty |
| Drop additions that are dated after the backup | Dates can be false, and a lost renewal has replaced the backup's entry |
| **Drop all additions when the epoch changes, before the feed** | Built. No format changes |

**Fix.** `Feeder.dropAdditions` takes the seal and the progress away, and then goes once through the store. So a node that dies halfway, or a server that goes back to before it, starts again. A fleet with no live audience skips it. `FeederFaultsTest` has the failure halfway.

**Cost.** One pass over the store, before a feed that reads the win log as far back as the longest cap. It was not timed on a large store. It also runs when the ledger's time is taken back, which starts an epoch too.

**Left open.** A store that an earlier release fed through a restore keeps those additions until they expire or it is flushed.
