# The start-up gate

## The problem

Raft assumes that a replica never forgets a vote or an acknowledgement. A replaced disk or a restored machine image
breaks that, and the replica can't tell. Commit on a, b and c, stop them, roll c back, start c, d and e: they elect a
leader that lacks the entries. Both libraries that were tried lost 149 acknowledged entries that way. Ratis also never
sends a follower entries that it has once acknowledged, so such a follower stayed stuck until the next election.

## The options

| Option | Why not |
|---|---|
| Rejoin under a new id, by a change of members | Needs a live leader, so a cluster that lost power could never start. |
| Gate only a start that looks unclean | A copy of a cleanly stopped disk looks clean. |
| Never vote until caught up | After a power cut nobody can catch up, since there is no leader. |
| Poll all four peers | Any one node down would block every restart. |
| **Poll three of four, and vote only for a candidate that has all they report** | Chosen. Any entry that I helped commit is on two other replicas, and three of four include one of them. |

The probe travels as a pre-vote for an impossible term, so it needed no second transport. It goes on twice a second
after the gate opens, which keeps follower-to-follower connections warm: a cold TLS connection costs three round trips
of a 600 ms election.

## Founding

The first idea was a "founder" file that lets the first start skip the gate. But a disk image taken before that start
would skip the gate for ever after. Instead `init` skips nothing. It only marks the empty log as this member's own, so
that it counts as a witness. A wiped disk has no mark and doesn't count until it has caught up. Five wiped disks wait
for ever, and a disk rolled back to just after `init` is an ordinary rolled-back disk.

## Promises in flight

Three of four covers what was committed. It doesn't cover the silent fourth peer holding my forgotten promise, and
adding a new one to it later:

1. Leader M sends an entry, and I acknowledge it. M freezes.
2. I restart on an old disk. X, Y and Z truthfully say that they lack the entry.
3. M wakes, X acknowledges, and M commits on {M, me, X}. Then Y, Z and I elect a leader without the entry.

The first design let acknowledgements expire at the leader. That meant keeping a second match index beside Ratis's, and
treating heartbeats that carry no previous entry specially, and it would have stalled on a disk slow enough to outlast
the expiry. It was dropped before it was written. The design kept is a fence. When a peer is silent, the three witnesses
are asked a second time, and first promise to refuse every leader up to the term they reported. If one of them is that
term's leader, the fence spares it, so a restart with one node down causes no election.

A forgotten vote can't be fenced, because the silent candidate's term is unknown. So a candidate discards votes 1.5 s
after it began to ask, and a poll that lacks a peer counts only answers asked for 2 s after the start. This is the one
place where the gate rests on clocks, and only on their rates. When all four answer, neither step is needed.

## What a model found

At first all this was only argued, with one gap known: a fence lived in memory. `GateModelTest` now runs five textbook Raft
replicas around the real `Gate`, `Poll` and `Candidacy`. It holds messages in flight across restarts, rolls disks back and
wipes them. It checks that no term has two leaders and no leader lacks a committed entry, and that each run recovers.

The known gap was real, and there were four more. The first four below were found by reasoning while the model was being
written. Each was then confirmed by taking its fix out again. Only the last was found by the model itself.

| Fault | Fix |
|---|---|
| A fenced witness restarts, hears the frozen leader wake, spares it, and gives it the third acknowledgement. | The fence is saved. |
| A replica learns a term from its poll, but later testifies to Raft's own, older one. A second rollback elsewhere then gives that term two leaders. | The floor's term is the fence too, and testimony includes it. A fence is now a promise like a vote. |
| A leader answers the first round and is spared, then falls silent. The floor came from the last round alone, without its log. | The floor is the most that anyone has said. |
| With two empty disks: a witness is fenced, wiped and back in service before the other two are fenced. | One more round, after three are fenced. A time limit on answers would also do, but rests on clocks. |
| Three replicas take as their floor an uncommitted entry, whose only copy is then lost. Nobody can be elected again. | A replica still behind after 10 s polls afresh, and keeps the lower floor. |

The fresh poll's first draft remembered that the leader had answered the poll before, and so spared it while forgetting its
log. 200,000 seeds passed with that bug, and it was caught by reading. That is the measure of the random search: it is not
exhaustive. Checking after each move whether a bad election *could* be won, and giving each seed its own mix of moves, brought
most removed rules within 10,000 seeds. Four stayed unfound after 400,000, as they need a dozen moves in order, so those runs
are scripted. Each of 20 removals now fails the test.

The model also stalled with two empty disks and a restart of the other three. That is the cost described next, so its
recovery includes an operator who vouches. It leaves out Ratis itself, pre-votes, snapshots and changes of members, and it
calls the gate where `ShardGuard` does, rather than through it. `ReplicaTest` covers that wiring.

## What it costs

With two nodes down, a third that restarts waits, although its disk is almost surely fine. We looked for a way round,
such as trusting a live leader, and there is none: the two missing nodes and this one's forgotten self are a majority.
`ledger vouch` lets an operator supply the missing fact. It is a call to the running process and not a file or a flag,
so it can't end up in a disk image or a unit file.

## Damage becomes a rollback

Once old and empty disks are safe, other faults can be turned into them. A log with a bad checksum is cut off there, and
a shard that won't load is moved aside and rebuilt. That is done only if the disk takes a trial write and the snapshot's
format is not the cause, so that a full disk or a wrong version doesn't empty all five replicas.

Ratis syncs no folder, so a new log segment, a vote or a received snapshot can vanish in a power cut. The wrapper syncs
the folder before a reply leaves, but only when the folder's modification time says so, which costs one `stat` an
append. The appender that rewinds resets the match index to "unknown" and not to the follower's last index, as the trial
did: an old disk can also hold entries that were later overwritten.

A fault run found a case that this missed. One flipped byte early in the open log segment made Ratis cut the log to
entry 189, below its snapshot at 549. It loaded without error and then refused every append for the gap. A log that
doesn't meet its snapshot at either end now counts as damage.
