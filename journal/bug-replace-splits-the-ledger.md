# `ledger replace` under network cuts gave two leaders

**Found by** an independent tester, a model (`ledger_replace_splits_the_ledger`, `ledger_replace_fails_with_two_members`).

**How it showed.** Two cuts during a replacement left a ready leader on each side, and 40 of 120 acknowledged wins were lost. With two members the command failed in Ratis's words.

**Cause.** A leader that Ratis 3.3.0 elects under a joint list writes the new list alone as its first entry. We had trusted the joint step, and swapped two names at once, so an old and a new majority did not have to meet.

**Fix.** The shard's leader adds, and then removes. With one name changed any two majorities meet. Ratis lets a leader begin a change only once its first entry has committed, which shuts out the known flaw of single changes. The newcomer is [whole before it votes](bug-new-member-votes-without-wins.md), so the longer list lasts only a few round trips. Ratis's refusals are put into our words.

The log no longer shows that the two steps belong together, yet a repeat must finish a run that stopped between them, and naming a member by a slip must be refused. So the leader first tells the other nodes, in its probes, and each writes the same empty file as before. We thought of marking the newcomer's entry in the list instead. That is less code, but a new stored field, and `replace` must work before an upgrade.

**A regression of our first fix.** It always added first. With OLD down, the list of four needed NEW, and a tester, a model, killed NEW just then: two healthy members had no leader (`ledger_replace_needs_the_newcomer`). So if OLD does not answer, NEW catches up with no vote, OLD is removed, and only then is NEW added. `replacingAMemberThatIsDownNeverNeedsTheNewcomerForAMajority` fails without that.

**A relative, found by reading.** A leaving member can't stand. If it alone had the joint entry when the leader died, no candidate's log was long enough. At first we held back only what was not yet on the leader's disk, and `MemberChangeTest.aLeaderThatDiesAsItBeginsARemovalHasASuccessor` then still found three healthy members of four with no leader. It now gets only what a majority of the rest has.

**Test.** `MemberChangeTest.aReplacementChangesOneNameAtATime` fails on 996f03a2 with one, two and three members. `aChangeThatMeetsAFaultLosesNothingAndItsRepeatFinishes` has a case for each size from one to five, each change, each of its entries and each of four faults. The fault follows the entry as fast as a thread can, so it may land a step late. The fourth fault found [another bug](bug-two-members-lose-one-disk.md). All 138 cases then passed in one run on busy processors, and CI runs eleven. Both scripts pass.

**Cost.** Two more entries a shard. If OLD is down, the snapshot is sent twice, and a second class reaches into Ratis. A leader that still runs 996f03a2 swaps as it did.
