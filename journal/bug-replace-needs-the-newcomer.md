# Replacing a dead member stops the ledger if the newcomer dies too

**Found by** an independent tester, a model.

**Promise.** Bidding goes on wherever a broker reaches a majority, and `ledger replace` does both of its steps in one (L4, L36).

**How it showed.** One of three members was dead, and `ledger replace` was giving its vote to a new node. That node was killed as soon as the leader listed it. The two healthy members are a majority of both the old list and the new one. In 2 of 2 runs they had no leader, acknowledged 0 of 10 wins in 25 s, and nothing was bid. On 996f03a2 the command succeeded, all 10 wins were acknowledged, and bids went on. The script is `ledger_replace_needs_the_newcomer`. Its `--control` has not yet run to its end, as the machine was overloaded.

**Cause.** `MemberChange` adds before it removes. The list of four between the steps needs three votes, and one of the four is known to be dead. [The fix that brought the two steps](bug-replace-splits-the-ledger.md) names this as a cost.

**Relatives.** From reading: a cut that isolates the newcomer, or the loss of either healthy member between the steps, does the same. A command that is interrupted leaves the list of four until it is repeated. No change of members can commit without a leader.

**Suggested fix.** If the old node does not answer, let the newcomer catch up without a vote, remove the old node, and then add the new one. The two healthy members were both needed anyway. Give `MemberChangeTest` cases in which the old node is down and the newcomer is lost.

**State.** Fixed in a9f8ecfd, as [the first bug's entry](bug-replace-splits-the-ledger.md) tells. The script passes.
