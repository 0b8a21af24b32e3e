# Five faults of Ratis 3.3.0, and why each is worked around from outside

## A failed write of the term

**How we knew.** With `raft-meta.tmp` made a folder, a follower was ready in term 8 with term 1 on its disk, and a win committed on its word.
Ratis raises the term in memory and then writes it. If the write fails, it fails that one call. The next finds the term already raised, and writes nothing.

We read every write of Raft's state for the same kind of fault, and found three more.

| Write | What happened after a failure |
|---|---|
| The members, in `raft-meta.conf` | Ratis logged it. Once the log is trimmed, a restart has the old members. |
| Our own sync of the log's folder, and the gate's marks | One answer failed, and the sync was tried again, which proves nothing on Linux. |
| A snapshot that arrives on a full disk | The leader sent it again for ever. |

| Option | Verdict |
|---|---|
| Wait for the upstream fix (RATIS-2645) | It is unreleased, and covers only the term. |
| Compare memory with the saved term before each answer | It needs no private field, but can't tell a failed write from one under way, so it can't stop the node. |
| **Put our own writer in place of the log's private `storage`** | Chosen. `PromiseFiles` sees every write of a term or vote. One failure stops the node, and no answer leaves meanwhile. |

The members are read back after Ratis has written them. An interrupted sync is no failure, because the end of each round interrupts a candidate's threads.
On real processes the node now exits with status 70 and names the file.

## A candidate that works outside the lock (RATIS-2761)

The source confirms it: the election thread locks a wrapper object, and votes lock the replica. We went through the interleavings by hand.
None lets two votes of one term count, because a vote for another also ends the candidacy, and a replica that is no candidate can't take office.
But the candidate's write can land after the voter's, and put back an older term, or the same term without its vote. A restart could then vote twice.
The two writes also share one temporary file. `PromiseFiles` takes them in turn and drops one that would go back. `FollowerTest` makes the late writes by hand; we did not provoke the race itself.

## A hand-over that fails at once (RATIS-2834)

The source confirms this too. If the call to the successor has already failed when the leader looks, the hand-over is answered but never cleared, and no time-out is set. The leader then refuses writes until it loses office.
A call to a dead peer fails in microseconds, so it needs only one badly timed switch of threads. Our call now returns a refusal in place of throwing, and the hand-over ends at its time-out of 1.5 s.

## A replica that meets a list of members without itself

[The earlier attempt](bug-refilled-replacement-exits.md) paused elections while the gate was closed, and was left out for fear of a replica that never stands.
The gate was the wrong condition. A new member's gate opens before it is listed, and a gate can open with no word from a leader.
`ElectionPause` goes only by the list, which only a leader's message changes, and that message also restarts the follower's time-out. Ratis has a public call for the pause.
A node that was really replaced no longer ends by that election, so it now stops when it has applied its own replacement.

## A new member that dies while it catches up

We took the five minutes of silence for the staging time-out. But a leader checks that time-out only when the new member answers, or when it has had no event for a second, so a busy leader would wait for ever.
The appender now prompts the check with each heartbeat. Heartbeats are answered during a snapshot, so the time-out could fall from 300 s to 15 s.
A node whose disk keeps the shard locked for longer costs a repeat of the command, which goes on from what has arrived.
In `ops_replace_outlives_new_node` the command fails 15 s after the freeze. Ratis still refuses a repeat and a hand-over during a sound catch-up.

## A fault of our own, found by the test of a silent new member

`aNewMemberThatFallsSilentWhileItCatchesUpIsGivenUpByABusyLeader` failed once in CI, as its leader lost office, and then passed eight times. We first took that for a chance election that the test should tolerate. Run alone, 24 at a time, it failed 28 of 72 times, always about 10 s after the new member's start.

A replica that hears no leader for 10 s polls its peers again. The first poll waits 2 s, in which every peer in reach answers, but a later one counted that wait from the process's start, and surveyed at once. If three followers answered before the leader, it fenced that healthy leader off. Each poll now waits from its own start, which can only make it safer, and costs a repeated poll 2 s while a peer is down. That test is unchanged, and then passed 36 of 36 times. One story of `GateModelTest` had relied on the missing wait, so its mutant survived, even on 600,000 seeds. The story now waits too.
