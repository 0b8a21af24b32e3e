# A former sole member with its old fleet file leads alone

**Found by** an independent tester, a model.

**Promise.** An acknowledged win outlasts one disk that is put back from an old copy, and leaving a node out of the fleet file changes no vote (B3, L1, L35).

**How it showed.** A ledger grew from one node to three. The first node then came back with its disk and its fleet file from before that, as a machine does from an old image. There were two ready leaders of term 2, even with the network whole. When the broker reached only the first node, 20 of 60 acknowledged wins were lost. With the present fleet file none was. The script is `ledger_old_machine_leads_alone`.

**Cause.** [A sole member waits for the other listed nodes](bug-former-sole-member-leads-alone.md), and the old file lists none, so `Bystanders` opens the gate at once. The broker has heard of the newer list, but `PermitPoll.wayToLeader` still sends wins to a leader whose list is superseded.

**Relatives.** After another restart on the old file, the node named the real leader but committed nothing. Both had written entries in the same term. From reading: edits that are sent to the first node's admin port are confirmed and lost, with no cut.

**Suggested fix.** Have a broker pass over a leader whose list `NewestMembers` knows to be superseded. Indexes alone won't tell, as the old disk's log grows too. A sole member could also listen for a few seconds at its start, and treat any caller of its own origin as a listed node.

**State.** The script passes, as [the first bug's entry](bug-former-sole-member-leads-alone.md) tells. A broker that has just started, and reaches only that node, needed [a further fix](bug-new-broker-trusts-old-machine.md).
