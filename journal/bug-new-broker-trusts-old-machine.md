# A broker that had just started trusted a machine from an old image

**Found by** a model that was fixing [the bug before it](bug-former-sole-member-leads-alone.md), by reading.

**How it showed.** A ledger grew from one node to three. The first returned with its old disk and its old fleet file, and the broker restarted while it could reach only that node. The ledger lost 20 of 60 acknowledged wins (`ledger_old_machine_leads_alone --new-broker`).

**Cause.** A sole member asks every node in its fleet file whether the ledger has grown. The old file lists none. A running broker knows a newer list of members, but a new one knows nothing. Its own fleet file was the only evidence left, and nobody read it.

| Option | Outcome |
|---|---|
| A new broker waits to hear every listed node | Not built. One listed node that is down would stop every restarted broker of a sole member |
| Brokers keep the members on disk | Not built. A new broker has an empty disk |
| **A sole member says which nodes it lists** | Chosen. It has asked those, so a broker need only doubt it for the others |

**Fix.** A broker passes over the votes of a sole member that lacks a node of the broker's fleet file, until it has believed some list of members. So a running broker does not stop when its file gains a node first.

**Test.** `QuorumTest.aNewBrokerTrustsASoleMemberOnlyIfThatListsEveryNode` failed first. The script now has no win acknowledged by the old machine, and none lost.

**Cost.** A sole member's votes carry a few names. A broker that starts with a newer fleet file than its sole ledger node gets no permit until that node has the file too.

**What is left.** If the broker's fleet file is as old, that whole part of the fleet is a copy from the past, and nothing in it can tell. An image that runs 0.3.0-beta.2 names no list, and is still believed. Edits at the old machine's own admin port have [their own entry](bug-old-machine-confirms-edits.md).
