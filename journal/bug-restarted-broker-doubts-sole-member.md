# A broker that restarts with an older fleet file doubts a sound sole member

**Found by** an independent tester, a model. It is a regression, as 996f03a2 passes the script.

**Promise.** `docs/ledger.md` says that listing a node or leaving one out changes no vote. It tells the operator to "give the ledger a new fleet file first", and after a removal that very order causes this.

**How it showed.** In `ledger_restarted_broker_doubts_sole_member`, a ledger of one node moves to a new node. The ledger gets the fleet file without the old node, and the broker restarts before it has that file. The ledger was ready, but nothing was bid in 25 s. The same happened after `ledger replace`. The broker logs only that its links are up, and its `/readyz` says "no permit from the ledger".

**Cause.** `PermitPoll.isCredible` passes over a sole member whose fleet file lacks any node of the broker's. [That fix](bug-new-broker-trusts-old-machine.md) weighed a broker's file that is newer, but one that is older fails the same test.

**Fix.** A member also answers for the nodes that left its fleet file while its gates were open. It has run ever since, so its disk is no old copy. A node that is unlisted to open a gate does not count.
Answering for every node that its log has removed would be unsafe, since a removed name can join again after a disk was copied.

**Test.** The script, which had been expected to fail.

**Left open.** If the sole member restarts too before the broker has the new file, the broker still waits, and its `/readyz` says why. It then sees just what it would if the member were an old image and the other node had rejoined behind a cut.
