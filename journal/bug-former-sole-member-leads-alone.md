# The first node of a ledger that had grown led alone

**Found by** an independent tester, a model (`ledger_old_disk_leads_alone`, `ledger_refilling_founder_leads_alone`).

**How it showed.** On a disk from when it was the only member, or while it refilled through that part of the log, the node elected itself and acknowledged wins that the real majority never had.

**Cause.** The gate stopped a candidate only when it asked for a vote. Ratis asks nobody when its list has one name, and needs no answer under the joint list from one member to two.

**Fix.** `Elections` is installed before the shard has a time-out, and is asked under Ratis's lock whenever a candidacy would start. A replica that needs no vote stands only with an open gate and a whole state.

Reading turned up two relatives:

- A poll ended at the first witness that named the asker as the only voter. The argument for polls is that a later change needed a majority of the old voters, so one who answers knows of it. That fails when the asker is that majority. A node that had left long ago thus opened the old disk. Such a poll no longer ends, and [every listed node must answer](bug-sole-member-stays-unready.md).
- A snapshot comes with its sender's present list, which Ratis drops at the next append. The replica then has an older list, or the fleet file's. It no longer stands by either (`Voters`). We did not provoke this one.

A tester, a model, then put back the old fleet file with the old disk, and lost 20 of 60 wins (`ledger_old_machine_leads_alone`). Such a node has nobody to ask. Brokers now send nothing to a leader whose list they know to be superseded, and the node exits when the real leader reaches it. `QuorumTest` and `MemberChangeTest` have a case for each. A broker that has started since, and reaches only that node, could not tell, which has [its own fix](bug-new-broker-trusts-old-machine.md).

**Test.** In `MemberChangeTest`, `aDiskFromWhenThereWasOneMemberDoesNotLead`, `aFounderThatRefillsDoesNotLeadByItsFirstList` and `aNodeThatLeftLongAgoDoesNotOpenTheOldDiskOfASoleMember` fail on 996f03a2. Both scripts pass.

**Cost.** A sole member that restarts does not lead, so nothing is bid, while its fleet file lists a node that does not answer. It can't tell that from an old disk behind a cut.
