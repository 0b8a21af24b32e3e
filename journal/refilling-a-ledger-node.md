# Refilling a ledger node

## The problem

A node that lost its disk asked any one peer for 4 MiB of the win log, synced that, and asked again. 150 ms from its peers it copied 14 MB a second, so the manual's 3.2 TB took 64 hours. It applied no entry meanwhile, so it could not lead or answer, and `ledger add` gave no vote for as long.

## The limit

One link keeps at most 16 MiB on its way, which at 150 ms and two turns is about 95 MB a second, and its lane drops frames once 16 MiB wait. So 100 MB a second needs several peers. With 12 MiB asked of each of four, the limit is about 250 MB a second. A disk that writes 200 MB a second is the next one.

## Step 1: ranges from every peer

| Option | Why not, or why |
|---|---|
| Larger fetches | One link's window is the limit, and a frame of many megabytes is held whole at both ends |
| Ask for the peer's files, and fetch several | Replicas cut their files at different offsets, and a file is 64 MiB |
| Let the peer find the first block in a range | It would search bytes that hold request ids for a header |
| **Ask for ranges of bytes, and find the blocks when joining them** | The receiver checks each block's checksum, offset and owner, as it does for its own disk. Peers keep no state |

`ReadAhead` has up to 48 ranges of 1 MiB under way. `CopyWindows` counts them by peer over all shards and both logs, since they share a link. A window grows by one for each answer within a second, up to 12, and otherwise shrinks, so a slow link has one range on it.

A peer that answers short, fails, or sends a block that is not sound rests for 30 s. When no peer is left, the single fetch takes over. It had to stay, since only it learns how far the peers' retention has come, and repairs use it.

Syncing every 16 MiB in place of every fetch broke the rule that only the last file can be short after a crash. `GapNote` is an empty file whose name says which stretch may have holes. It is durable before the first such write, and follows the syncs.

## Step 2: ready before it has the wins

The books read the history as they apply entries, and never the win log. So a node that lacks over 256 MiB of a shard's wins appends new blocks at their offsets, and fills the gap behind them. A shorter gap takes seconds, and waiting for it spares callers a 503.

"Whole" became two words. *Usable* opens the gate for reads and leading. *Whole* still decides everything that counts copies.

### Why no acknowledged win can be lost while it fills

Let S be the snapshot that the node installed.

1. **A win after S** is in the node's Raft log and then its win log, as on any follower. Its own snapshots sync the win log before the Raft log is trimmed.
2. **A win before S** is on the disks that had it before. The node did not have it, and filling deletes nothing anywhere. It already acknowledged entries and voted while it filled, so no majority counts it where it did not before.
3. **Disks stop holding a win** only by a fault, by retention, or when a member is removed. A removal needs a majority of those that stay to answer that they are whole, and a newcomer gets no vote until it is. The leader had counted itself without asking, which was right only while no filling node could lead. It now counts itself only if it is whole.
4. **It can't forget the gap.** The note is durable before the first append. A restart, one of its own snapshots or a further snapshot from the leader all start from the note. The note goes only when the walk has passed its end and synced.
5. **It passes no gap on as data.** A peer that asks it for a hole gets nothing, or bytes that fail their checksum, and asks another. A follower that takes its snapshot fetches the wins from whoever has them.
6. **It answers from no gap.** Every reader goes through `BlockLog.scan`, which refuses a range that the refill has yet to reach. A download checks its cursor in every shard before it sends a byte, and a backup checks first too.
7. **It is no witness** until it is whole, if its disk was empty. That is as before, so the gate's claims about one old or two empty disks stand.

What changes is that a ready node may lack wins, so an operator who rebuilds nodes in turn must watch `lacking_bytes` too. The runbook says so, and `ReplicaLacksWins` pages when a refill stands still.

`LostDisksTest` empties two disks of five, while the first block is unreadable at all the others, so that neither can finish. Both serve, one restarts and leads, wins and repeats go on, and a removal is refused. Once the block is readable, both have the same wins as the rest. `RefillTest` has the peers that are empty, failing or damaged, retention, and a restart and a snapshot in the middle.

## Figures

Five ledger nodes and the relay shared three processors of a busy machine, with 150 ms between regions. The win log was 5.0 GB of random blocks of 20 to 160 KB, written beside the books of a small backup, and the peers read it from their page cache. The node that was emptied was alone in its region. The builds took turns, and the earlier one was stopped after 25 s.

| | MB a second, from the first byte | Ready after | Whole after |
|---|---|---|---|
| Before | 17.1, 17.3 | Not until it is whole | About 300 s, at that rate |
| Ranges, and ready early | 164, 176, 184 | 7.1, 5.6, 5.6 s | 39, 35, 34 s |

Ranges alone would have made it ready when it was whole, so they gain about 9 times, and the second step 6 times more at this size. The rate is 200 to 250 MB a second once the windows have opened. After each run the files were the same as a peer's, byte for byte. A first try emptied a node that had a neighbour by mistake, and got 168.

## What stands in the way

- The history is still awaited. The manual's 0.45 TB would take about an hour. The books would need to fetch a block on demand, with their lock held.
- Even at this speed, 3.2 TB take over five hours, in which the ledger has one copy fewer of old wins. Nothing limits the rate but the links' windows, and a refill under full load was not measured.
- The relay delays bytes over loopback, so real TCP with loss was not tried.
- Wins come oldest first. A reader who follows the newest ones with a cursor from before the snapshot must use another node until the end.

## Tried by another

A model that had not written this ran five ledger nodes with up to 1 GB of wins, emptied two disks, and stalled both refills by damaging one byte at every peer. It found no lost win and no wrong answer.
Reads of old wins and backups got 503, a leader that lacked wins charged repeats and 2,000 corrections once, an unsafe `remove` was refused, and all 3,752,000 wins were there at the end, in identical logs.
It did not try several shards, a loss of power or old disks. Its two smaller finds are among the [open faults](open-faults.md#crashes-stalls-and-access).

## A refill that was killed

A second reader saw that a refill which starts again passes over the blocks that it finds, and then notes them as synced, though the killed process may have left them in the page cache.
A power cut soon after could leave up to 16 MiB of holes in a node that counted as whole. Now each file that the walk reads joins the next sync. Syncing every file at the start would have made each start wait for a slow disk.
`RefillTest.blocksThatAKilledRefillWroteAreSyncedBeforeTheyCount` watches the syncs through the flight recorder, and failed first.
