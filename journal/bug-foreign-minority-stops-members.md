# Two foreign nodes of five made the real members exit

**Found by** an independent tester, a model (`ledger_foreign_minority_stops_members`).

**How it showed.** Two nodes were listed beside three members, and started on another ledger's disks. Two members exited, and advised emptying their own disks.

**Cause.** `Lineage` measured a majority against the number of nodes that were listed when it started.

**Fix.** It follows the fleet file. Counting only members as foreign was suggested too. We left that out, as a disk from another ledger has other members, and would never stop.

The script then passed, but its last line said that the fleet no longer bid. A broker takes the leader with the highest term, which was the foreigners'. It now passes over voters whose epoch is outnumbered.

**Test.** `MemberChangeTest.twoForeignNodesOfFiveStopNoMember` and `QuorumTest.aBrokerDoesNotTurnToTheLeaderOfAForeignMinority` fail without their fixes. The script passes.

**Cost.** None.
