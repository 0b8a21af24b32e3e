# The only member could not finish a restart beside a listed node

**Found by** an independent tester, a model (`ledger_listed_node_blocks_lone_restart`).

**How it showed.** The member waited for a peer with a log of its own, though none could exist. It led all the same, so the fleet bid while a pause got 503.

**Cause.** A poll counts every listed node as a voter until a witness names the members, and the only witness was the asker.

**Fix.** A node that is no witness now describes its log too. A witness whose own list is itself opens once every other listed node has shown that it knows no more (`Bystanders`), or belongs to no ledger yet, or has been unlisted. A bare refusal would not do, as a real member that is still fetching wins gives one too.

**Test.** `MemberChangeTest.aSoleMemberRestartsBesideNodesThatAreOnlyListed` and `aSoleMemberWaitsForAListedNodeThatIsDownUntilItIsUnlisted` fail on 996f03a2. The script passes.

**Cost.** See [the node that led alone](bug-former-sole-member-leads-alone.md).
