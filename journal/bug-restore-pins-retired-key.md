# A restore pinned a retired signing key again

**Found by** an independent tester, which was a model, with `ops_restore_pins_retired_key`.

**How it showed.** After a backup, a key's id was retired and used again. After the restore, a bidder on an empty disk exited, though every node had the same, right key.

**Cause.** The backup's books hold the pins, and an id keeps its value for as long as it is listed. The restored books never saw the time in which it was not.

**Fix.** A restore forgets the pins and votes, and the ledger pins what most of its nodes have now.

We had once rejected this, since a restore is when a key is most likely to have been made again by mistake. But the old pins don't tell that mistake from a sound rotation, and the fingerprints file and the bidders' own notes still refuse it.

**Test.** `KeyPinsTest.aRestoreBringsBackNoRetiredValue`.

**Cost.** It needs format 8, which every restore by this release has.
