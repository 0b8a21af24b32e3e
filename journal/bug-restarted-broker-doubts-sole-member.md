# A broker that restarts with an older fleet file doubts a sound sole member

**Found by** an independent tester, a model. It is a regression, as 996f03a2 passes the script.

**Promise.** `docs/ledger.md` says that listing a node or leaving one out changes no vote. It tells the operator to "give the ledger a new fleet file first", and after a removal that very order causes this.

**How it showed.** In `ledger_restarted_broker_doubts_sole_member`, a ledger of one node moves to a new node. The ledger gets the fleet file without the old node, and the broker restarts before it has that file. The ledger was ready, but nothing was bid in 25 s. The same happened after `ledger replace`. The broker logs only that its links are up, and its `/readyz` says "no permit from the ledger".

**Cause.** `PermitPoll.isCredible` passes over a sole member whose fleet file lacks any node of the broker's. [That fix](bug-new-broker-trusts-old-machine.md) weighed a broker's file that is newer, but one that is older fails the same test.

**Suggested fix.** Let a sole member also answer for the nodes that its own log has removed. At the least, log why its votes are passed over, and tell the operator to take a node out of the brokers' files first.

**State.** The broker's `/readyz` now gives the reason, and the manual gives the right order. The wait itself stays. A removed name can join again after a disk was copied, so an old image that answered for its removed nodes could lose wins as before. The script is expected to fail.
