# Two brief disk stalls left a healthy majority with no leader for 10 s

**Found by** an independent tester, which was a model, while checking the [fix for hung leaders](bug-60-stuck-leader.md). That fix caused it.

**How it showed.** One of three nodes was down. The leader's disk stalled for 2.6 s, and then its successor's. Bids and saved wins came back 10 s after both disks worked again.

**Cause.** A stuck leader resigns and stands in no election for 10 s, so that a healthy replica wins. The rest was unconditional, and here every replica was resting.
Sparing only the last to resign would not do: any replica may have the longest log, and so be the only one that can win.

**Fix.** A rest does not count while the replica has applied all that it knows to be committed, and has heard no leader for 1.5 s since it resigned. That is time for the others to win if they can.
A replica whose books are still held stays out, and one whose log hangs already loses its election.

**Test.** `ReplicaTest.aReplicaThatResignedRestsOnlyWhileAnotherCanLead` has all five replicas rest for an hour. Before, there was no leader in 60 s. The tester's script is `ledger_all_leaders_rest`.

**Cost.** If the others take over 1.5 s to elect, a replica whose tick alone is stuck can win again, which costs another 2 s and an election.
