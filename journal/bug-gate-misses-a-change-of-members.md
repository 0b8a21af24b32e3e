# A change of members, an election and one lost disk lost wins

**Found by** an independent tester, a model, on real processes. Two scripts each lost 40 of 120 acknowledged wins, and in one a removed node became leader.

**How it showed.** A, B, C and D are members, and C is cut off. The removal of D begins, and meets an election. A and B finish it and acknowledge wins, and neither C nor D has the change.
A comes back with an empty disk, and reaches C and D. Both name the old four members, two witnesses were enough for four, and so A's gate opened.

**Cause.** [The argument](changing-members.md) for taking the voters from the longest log assumed that a change needs its joint entry on a majority of the old list.
But the first entry of a leader that Ratis elects during a change has the new list alone. So the list in force can differ by one name from any that the witnesses know.
The model of the gate had no change of members, so nothing tested the argument.

## Three holes

The tester's cure was one more witness among an even number of members. We went through the argument again for each size before taking it, and found two more holes by reasoning. The model then confirmed both.

| Hole | Fix in `Poll` | Random runs find it |
|---|---|---|
| Half of four or six witnesses can miss a list that differs by one name | A round needs a majority of the members, without the replica itself | At seed 35,908 |
| One of two members heard "all the others", which is one. It can have committed with a newcomer that the other only voted for | It never ends its rounds, and waits for every listed node, as a sole member does | Not in 50,000 seeds |
| The rounds were skipped once every known voter had answered. A newcomer that they don't know may lead, and hold a forgotten acknowledgement | They are skipped only once every listed node has answered | At seed 9,956 |

The tester's patch alone left the second and the third. Neither was tried on real processes. The third needs a leader that outlives a restart of its follower without hearing a majority, which Ratis's timers all but rule out.

## Options

| Option | Verdict |
|---|---|
| Another Raft library | The gate is ours, and any library would need it |
| Make Ratis keep the joint step | The entry is made inside `LeaderStateImpl`, so that means a fork. Nodes of the last release would still take the short cut in a mixed fleet. Not built |
| For two members, a witness says that its list has committed and that it has voted in no later term | It would spare the wait for a listed node that is down. It needs a new field, and a fall-back for mixed fleets, for a size that survives no fault anyway. Not built |
| **A majority, or everybody who is listed** | Chosen |

**Cost.** A restart among four members needs all three others, and among six it needs four. One of two members waits for a listed node that is down, until that is unlisted or the member is vouched for.
While the file lists a node that does not answer, a restart takes the 2 s of the rounds even if all members answer.

## The model

`GateModelTest` now plays each seed twice. The five fixed members keep their runs, and a second run has three to six nodes, of which two or more vote. Its leaders add and remove one name at a time, through a joint entry, and a new leader cuts that short as Ratis does.
Random search is weak here, as the table shows, so four runs are scripted, the tester's two among them. Four new mutants fail on those at once. The test takes 65 s on four shared processors.
A mutant that needs only one of a joint entry's two lists passed 50,000 seeds, and by the argument above it is safe. We kept the stricter rule, and dropped the mutant.
The model leaves out a sole member, and its fleet file never changes.

## A stall that the model found

About one in a hundred of the changing runs never elected a leader again. In each of the nine that we read, a disk was lost, and its last entry survived only on a node that was joining or leaving.
The gate wants a leader with that entry, and Ratis would close the shard of a candidate that its newest list does not name. The stall is older than this fix, loses nothing, and was not seen on real processes.

We thought of ignoring the logs of nodes that are not voters. With two members that loses wins, since the leaving node may be the only other holder of a committed entry. The real cure is to let a leaving node stand, as Raft does, which needs a change inside Ratis.
The model accepts only this one stall, and `aLeaderIsElectedThoughOnlyANodeThatJoinsOrLeavesHasALostDisksLastEntry` is its expected failure.

## An empty disk kept its first count

The same tester found that an empty disk that started while five nodes were listed went on waiting for three peers after the file listed three. `Lineage` now counts by the present file.
It could not use the number that it already followed, which includes the members that the file leaves out, because an empty disk takes its first file for the members. A founding still goes by the file at the start, since that is Raft's first list.
`LineageTest.anEmptyDiskCountsAgainWhenTheFleetFileChanges` has it.

## Tried by another

A model that had not written the fix read `Poll` and `Lineage`, and ran the finder's random changes of members on real processes with a new seed, 731904, for four minutes.
Twelve changes met 32 cuts, 5 kills, 4 freezes, 2 empty disks and 2 old ones. Every member had each of 6,601 acknowledged wins once, and none of 32 terms had two leaders. Two members, and the stall above, were not tried.
