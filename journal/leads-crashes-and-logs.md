# Leads on logs, crashes and load

Independent testers, which were models, listed these as suspected faults of b6e10370. "Read" means that the verdict rests on the code alone.

## The logs

| Lead | Result |
|---|---|
| A start counts unsynced entries as flushed; power loss is untested | Fixed earlier: [bug 1](bug-01-unsynced-acknowledgements.md), [power loss](power-loss.md), `FollowerTest` |
| A snapshot keeps a divergent tail | Fixed earlier: bug 1, `FollowerTest.aSnapshotReplacesALongerLogThatDivergesFromIt` |
| `BlockLog.moveEnd` trusts a disk from before a restore | Fixed earlier by [origins](bug-disk-from-before-restore.md), but for the known issue of two ledgers that an older release founded |
| A win log file is replaced under a running node | Fixed earlier: [bug 67](bug-67-damage-never-repaired.md). An old copy written in place leaves a hole that a read repairs, which `BlockLogTest` now shows. Blocks name no ledger or shard, so another's file in its place would pass (read) |

## Crashes and hangs

| Lead | Result |
|---|---|
| `ShardLeader.append` swallows an exception | Real, and [fixed](bug-unheard-failures.md) |
| The ledger's watching threads have no handler | Real, and fixed there too |
| Nor have the bid port's threads | Partly fixed earlier: a dead one makes the bidder unready. It is not restarted, and a drain would wait for a dead worker until the limit of 25 s (read) |
| SIGHUP exits 0 | Real (read). The units now restart the node |
| A `noexec` temporary folder gives a stack trace | Left, and not rerun. The manual states the need, and it shows at the start |
| A damaged closed log file is retried in silence | Fixed earlier by bug 67, with no test. `ReplicaTest.aFollowerThatNeedsADamagedLogFileCatchesUp` now shows it |
| `Prober` restarts a snapshot over a slow link | Real, and [fixed](bug-long-catch-up.md) |
| `Poll.startAfresh` fences out a healthy leader | Real, and fixed there too |
| Leadership passes between two slow disks | Real, and [fixed](bug-two-slow-disks.md) |
| A node with 16 shards waited 100 s for its peers | Not rerun. [Bug 64](bug-64-many-shards-stall.md) fixed a likely cause |
| Leaders replaced in 1.0 to 1.8 s | Not rerun. It fits the known issue of followers that were starved |
| A gap of 4 s after a rebuild and two kills; a read that stalled 3.4 s | Not reached |
| A disk from before a restore stays "catching up" | Fixed earlier: it stops, and logs both origins (`OtherHistoryTest`) |
| An interrupted restore says "already holds a ledger" | Left (read). The message gives the right remedy, and a start on that folder says that the restore did not finish |
| Downloads have no time limit | Fixed earlier for [backups](bug-stalled-backup-keeps-lock.md), and for all commands if the node is frozen (`VigilTest`). Other commands still wait for a node that is awake |
| Bulk results fill a link's queue | Fixed earlier: results no longer carry campaigns ([bug 63](bug-63-calls-that-copy-campaigns.md)) |
| Reads fill the admin port; `/metrics` takes the books' lock | Fixed earlier: [bug 59](bug-59-readers-shut-out-cuts.md) |
| Handshakes without a certificate share the links' thread | Still so (read). Their number is bounded, and their processor time is not. No flood was tried |
| One leaked notice URL makes any connection keyed | Still so (read). A token is a notice's only key. An old one can't be turned away by its age alone, as the ledger counts wins past the horizon. No flood was tried |
| Yesterday's share waits for a long window | Fixed earlier: [bug 78](bug-78-money-waits-for-later-window.md) |
| `Node.dial` uses old routes in a reload | Ruled out (read). Only a ledger node's start calls it. A broker, which dials in a reload, takes the route from the new file |

## Load

| Lead | Result |
|---|---|
| `NoticeCommitter.claim` stalls the control thread, and a bidder with a huge spool keeps changing brokers | The stall is real, and open. See below |
| Funded campaigns are passed over with 400,000 campaigns | Not reproduced or tried. `Unacknowledged` serves rows in turn, but accounts that have never been used wait for all others, and a renewal takes 4,000. So a long wait after a bulk edit is plausible (read) |
| A snapshot's install needs twice the heap | Real for that shard's books (read), and left. A node that runs out exits, and starts from the new snapshot with one copy. Dropping the old books first would show readers empty books, or block them for the whole load |
| One full shard holds back every shard's wins | So by design (read). A notice's shard is known only once it is read. The wins wait in their sockets |
| A starved ledger's last books were never checked | Not rerun |

**The stall.** A bidder counts all its waiting wins for each claim, on the thread that also renews its leases. We timed the ticks of one committer with a model disk, on a busy machine. Every 2.5 s one took about 0.3 s with 200,000 or 2 million wins of 40,000 campaigns, and 1.1 s with 2 million of 400,000.
A renewal made in that tick is dated before the stall, so past 0.3 s it looks unanswered, and the wallet asks another broker. That last step was read, and not run.
From format 6 the wins are counted twice, the first time only to see whether any is due. Stopping that count at its first win halved the larger cases, which is not enough. The cure is to spread the count over ticks, and we did not attempt that: claims must cover every win taken before their stamp.
The first count now stops at its first win, and a bidder no longer [blames its broker](bug-84-starved-bidders-keep-moving.md) for its own stall. The stall itself remains, and was not measured again.
