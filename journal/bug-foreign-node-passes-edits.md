# A node that outlived its ledger passed edits to the next one

**Found** from a lead by an independent tester, which was a model: on `link_port`, only fetches of blocks checked the [origin](bug-02-restore-on-one-node.md).

**How it showed.** In a test, one node kept running while the others were wiped and founded anew. It had no leader, so it passed an edit to a peer, and the new ledger committed it.
Such an edit is planned from the old books, and its hold names the campaign by its old number. A real node exits about a second after it hears a foreign majority, but never if only its Raft port is cut off.

**Fix.** Every call between ledger nodes, and every answer, ends in its sender's origin. Only kin carry out a call or believe a result. This replaces the check on blocks, and also covers changes of members, hand-overs, wall times and suspicions.

**What was left alone, and why.** The lead also named votes on permits and notes of holds. Their safety needs only that two majorities of names share a process that remembers the hold.
That uses neither the log nor the books, so a foreign node serves as well as one on an empty disk. Its own list of members only adds a majority to be met, and a hold that it sends can only stop bids, for 6 s after its last copy.
It hears no leader, so it forwards no broker's message.

**Test.** `OtherHistoryTest.aNodeThatOutlivesItsLedgerPassesNoEditToTheNextOne`.

**Cost.** About 100 bytes on each call and answer. Older builds pass over them, and count as the one unnamed history.
