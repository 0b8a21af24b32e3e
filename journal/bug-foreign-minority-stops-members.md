# Two foreign nodes of five made the real members exit

**Found by** an independent tester, a model (`ledger_foreign_minority_stops_members`).

**How it showed.** Two nodes were listed beside three members, and started on another ledger's disks. Two members exited, and advised emptying their own disks.

**Cause.** `Lineage` measured a majority against the number of nodes that were listed when it started.

**Fix.** It follows the fleet file. Counting only members as foreign was suggested too. We left that out, as a disk from another ledger has other members, and would never stop.

**Test.** `MemberChangeTest.twoForeignNodesOfFiveStopNoMember` fails without the fix. The script passes.

**Cost.** None.
