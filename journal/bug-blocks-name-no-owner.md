# Another shard's or ledger's file of wins was served as true

**Found by** a reader of the code, a model.

**Cause.** A block proved its own bytes and offset, and every log starts at offset zero.

**Fix.** From format 8 a block names its owner in 32 bits: a hash of the ledger's founding and the kind of log, plus the shard. One that names another counts as damage, so it is fetched from a peer, or reported.
The header could not grow, since the history's addresses count it. Seeding the checksum would have kept a backup from checking its blocks before it has read its books. So the name takes the two spare bytes of the offset and of the time.

**Test.** `BlockLogTest.aFileOfAnotherShardOrLedgerCountsAsDamageAndIsRepaired`.

**Cost.** Format 8, and no bytes.

**Left.** Blocks from before format 8 name nobody, and are believed. Two restores of one backup shared a name, [until format 9](backups-never-overwrite.md#a-block-from-another-restore-was-believed).
