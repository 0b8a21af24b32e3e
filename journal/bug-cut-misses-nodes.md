# `cluster cut` said that nothing passed, and cut nothing

**Found by** two independent testers, both models. A ledger node that had been added went on answering reads behind a cut, so fault runs with changes of members tested far fewer cuts than they recorded. And after `cut bidder profiles`, 39 of 40 requests still got a capped bid.

**Cause.** A cut is an order to the relay, which carries only the links that `cluster up` laid. Nothing compared those with the links that the nodes dial.

**Fix.** `Wiring` lists every link from the fleet file, and lays links for a new cluster and a running one alike. A cut that would leave a link whole is refused.

| For an added ledger node | Verdict |
|---|---|
| Only refuse the cut | Honest, but the fault runs would lose their cuts |
| Add routes to its listed ports | Our first plan. The others have dialled those ports since the node was listed, and `Dialer` goes on trying the old address beside the new, so some would have got past the relay. Seen by reading |
| **Give it other ports, and route those** | Chosen. Nothing listens at the old address |

| For look-ups | Verdict |
|---|---|
| Always through the relay | Its one thread also carries Raft, and a look-up has 3 ms. Every benchmark and timed test with users would pay. Not measured |
| Refuse the cut | Then nobody can cut a bidder off from everything |
| **Move the link into the relay at its first cut** | Chosen. A bidder drops its link when the address changes, and the command waits until the relay has seen the new one |

**Cost.** Both write the fleet file again, which drops its comments. A frozen bidder can't move its link, so that cut is refused after 15 s.

**Tests.** `BlueprintTest` has the links and the refusal. `OwnStoreTest` cuts a bidder from its store on real processes.

## Tried by another

A model that had not written the fix added a fourth ledger node to a cluster of e0de861b, and made eight cuts, once each. Every one held, and `heal` ended it.

| Cut | During it |
|---|---|
| The added node from all others: both ways, and each way alone | Its reads got 503, and the fleet bid on 30 of 30 requests |
| The bidder from the profiles node: both ways, and each way alone | A capped campaign bid on 0 of 30, and a plain one on 30 |
| The profiles node from ledger and broker: each way alone | A new list was not `ready` after 4 s |

These show that the named direction is dropped. They do not show that the other still passes.
