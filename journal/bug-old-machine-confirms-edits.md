# A former sole member from an old image confirmed edits

State: Fixed, but for what is left below.

**Found by** a model that was fixing [its lost wins](bug-new-broker-trusts-old-machine.md), by reading.

**Cause.** With its old disk and fleet file it has nobody to ask, and leads until the real leader reaches it. Brokers knew better, and kept that to themselves.

**Fix.** A broker's query for a permit ends in the newest list of members that it knows. A sole member that hears of a later list answers 503 to every edit. Older nodes pass over the field.

**Test.** `QuorumTest.aSoleMemberConfirmsNoEditOnceABrokerKnowsOfALaterList`.

**Cost.** A few names in each query. An operator who means to go on from such a disk must stop the brokers before starting it.

**What no system can do.** Until a peer or an informed broker reaches it, the machine has the same bytes and hears the same as a true sole member that has restarted. That one must take edits.
