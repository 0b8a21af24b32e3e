# Which consensus library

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
