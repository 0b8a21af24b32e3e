# A ledger of two never had a leader again after one lost disk

**Found by** `MemberChangeTest`, when we added the loss of the leader's disk to its faults. Two of 138 cases had no leader after a minute, and both removed one of three members.

**Cause.** Ratis does not count a vote from an empty log. With two members that vote is needed, and only a leader could fill that log.

**Fix.** Ratis no longer sees a voter's last entry. Its rule guards against a disk that has forgotten what it acknowledged. So does the gate, which lets an empty disk vote only for a log that reaches every witness's, and whose model has always counted such votes.

**Test.** `MemberChangeTest.twoMembersOutlastTheLossOfTheLeadersDisk` fails without the fix.

**Cost.** None.
