# Which consensus library

Ratis still elects, stores and commits. Its appender and its outgoing gRPC calls have been [replaced](ledger-wake-ups.md#raft-on-one-thread).

## The problem

The ledger needs a log replicated over five nodes that are 70-150 ms apart, with an fsync before each acknowledgement,
snapshots, linearizable reads, a change of members and a hand-over of leadership. Writing Raft again would put the
project's least forgiving code where it has the least testing, so it had to be a library.

## The options

The figures come from a trial made before this project's first commit: five JDK 25 processes, a 100 ms round trip, 200
entries of 36 KB a second, TLS and fsync, on a shared machine. They were not repeated here.

| | Apache Ratis 3.3.0 | SOFAJRaft 1.4.1 |
|---|---|---|
| Commit p50 / p99 | 108 / 118 ms | 103 / 381 ms |
| Cores, leader / follower | 1.0 / 0.5 | 0.8 / 0.4 |
| No commits after `kill -9` | 1.7-2.2 s | 1.5-3.4 s |
| Commits in the last year | 204 | 26 |
| Brings along | 21 MB, shaded | 73 MB, with RocksDB and an old, unshaded Netty |
| After a rolled-back disk | Lost 149 acknowledged entries | Lost 149 acknowledged entries |

Three more were only read. MicroRaft doesn't pipeline appends, so it would commit about ten entries a second here. Aeron
Cluster has dropped changes of membership and sells its encryption. jgroups-raft has no hand-over of leadership.

Ratis won on upkeep and on its shading: SOFAJRaft's Netty would collide with the bidder's in one class path. Neither is
safe as shipped; see [the start-up gate](start-up-gate.md).

## What building on it showed

- **Its transport can be wrapped from outside.** A custom `RpcType` sees every message in both directions, and can
  change the address that a peer is dialled at, which the local cluster's relays need. No class is patched, but the
  wrapper leans on behaviour that is not promised, so the version is pinned.
- **`takeSnapshot` runs on the applying thread**, and stalled commits for a second in the trial. We never let Ratis call
  it. The state machine writes a snapshot on another thread, publishes the file, and purges the log itself.
- **It loads the groups that it finds on disk with no members, and skips any that fail to load.** A founded cluster that
  was restarted before its first entry would never have held an election. We hide the folder while the server is built,
  and add each group ourselves.
- **It formats a folder that has no vote file, and that deletes the snapshots.** The first restore from a backup
  therefore founded an empty ledger, with no error. The restore test caught it, because wins for the restored campaign
  came back as gone. A restore now formats the folder before it puts the snapshot there.
- **An entry can outlive the leader that made it**, and be appended by the same node in a later term. A step of ledger
  time is valid only in its own term, so each entry names that term and is void in any other.
- **The cost is per message, not per byte.** With an entry every 20 ms, five replicas took 2.6 cores at 20,000 wins/s
  and 4.2 at 120,000. In a follower at 20,000/s the applying thread took 0.09 of a core, and gRPC, the log worker and
  their wake-ups most of the other 0.3. So the leader makes an entry every 40 ms, unless the last was large.
  The gain from that was not measured cleanly: the machine was several times oversubscribed for the later runs.

## Failing over

A follower in Ratis sleeps for a whole time-out and only then checks, so it notices a silent leader after 0.6-1.8 s.
Shorter time-outs would depose healthy leaders on a busy machine. But a process that dies breaks its connections at
once, so the next in line checks that the leader refuses a call, and stands with no pre-vote. The first draft stood
whenever the link broke and the leader had been quiet for 60 ms; a follower waking from a freeze fits that description,
hence the call.

Gaps between win receipts, with five processes 70-150 ms apart on 32 shared cores, at load averages of 70 to 130:

| Fault | Gaps |
|---|---|
| `kill -9`, by time-out | 2.10 s (one run) |
| `kill -9`, next in line stands | 0.92, 1.14, 1.26, 1.35, 2.04 s |
| SIGSTOP | 1.47, 2.01, 2.53 s |

That has since been replaced; see [losing a leader](leader-failover.md).

## What is still weak

Renewals share the log with notices. When the replicas were starved of CPU (load average over 200) and the sender
repeated every batch each 2 s, 20,000 wins/s backed up to a median of 16 s before a receipt. Leadership held, but up to
24 full entries can be in flight, and a renewal waits behind them. Capping the notices in flight, and not only the
entries, should protect permits. It has not been tried.
