# A former sole member from an old image confirmed edits

State: Fixed, but for what is left below.

**Found by** a model that was fixing [its lost wins](bug-new-broker-trusts-old-machine.md), by reading.

**Cause.** With its old disk and fleet file it has nobody to ask, and leads until the real leader reaches it. Brokers knew better, and kept that to themselves.

**Fix.** A broker's query for a permit ends in the newest list of members that it knows. A sole member that hears of a later list answers 503 to every edit. Older nodes pass over the field.

**Test.** `QuorumTest.aSoleMemberConfirmsNoEditOnceABrokerKnowsOfALaterList`.

**Cost.** A few names in each query. An operator who means to go on from such a disk must stop the brokers before starting it.

## Why the rest stays open

`known_k18_old_image_confirms_edits` starts the old image with its old fleet file, cut off from its peers and its broker, and has a client pause a campaign there. Compare two histories.

1. The ledger never grew. Its only node lost power just as the image was taken, and starts again while its broker is down.
2. The ledger grew, and the image starts.

In both, the node has the same program, disk and fleet file, and gets the same call and nothing else. Its clock may show the same time too, since an outage can be of any length. So it gives the same answer in both. In the first a pause is safe and is promised, and in the second it is lost. No rule at that node can confirm the one and refuse the other. What is left is to refuse both, or to bring it a fact from outside.

| Option | Verdict |
|---|---|
| A sole member that has restarted confirms no edit until a broker has reached it | It would pass the script, by refusing in the first history too. An operator could then not cut a budget before starting the brokers, which is when a cut is safest. It also fails for an image that has its memory, or its broker |
| Growing the ledger marks the first node's disk, or changes its certificate | The image is from before that, and has neither |
| Growing the ledger changes the admin tokens or the authority | The old node would refuse the new token. But every client must then be changed at each growth, and one that was not is still answered |
| Clients send a position from their last answer, and the node refuses one from a future that it lacks | It helps only a client that has heard from the real ledger, and the script's sends none |
| The real ledger takes over the old node's edits when they meet | The pause would last, but bids go on until then, so the confirmation was still false |
| A witness outside the image, such as a counter in hardware | It is a new assumption, and an image of a virtual machine may include it |

None was built, so these verdicts are from reasoning. The remedy is the operator's: start a former member only with the present fleet file, with which the script passes.
