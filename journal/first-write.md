# How soon a win is on disk

## The problem

Some exchanges never retry a win, so one that a bidder loses before it answers lets a bill pass its budget. An independent tester, which was a model, lost 43 to 60 wins at each kill, at thousands of wins a second. A win waited in three places:

1. In its socket, while the thread napped for up to 10 ms to gather bid requests.
2. In memory, for up to 100 ms, until the control thread's next tick handed its batch to a writer.
3. In the page cache, since those copies were never synced. A loss of power took all that the ledger or the spool did not have yet, which is up to 7 s of wins.

[The earlier entry](bug-31-kill-before-the-spool.md) took the 100 ms for the price of keeping the disk away from the threads that bid. It was only the price of sharing the tick.

## What each change gains

`wire_crash_under_load --kill` at 4,000 wins and 4,000 bid requests a second, on 4 vCPUs, with six kills of each build. The builds ran one after another.

| Build | Wins lost that were sent before the kill | The oldest, ms |
|---|---|---|
| `3ed93135` | 331, 83, 406, 216, 21, 248 | 5 to 101 |
| A writer is woken for each win | 23, 16, 8, 4, 38, 10 | 0.9 to 9.4 |
| **And wins are read during naps** | 0 in each. In three more on busy processors, 0, 0 and 1 | 0.1 |

With a loss of power while the ledger is out of reach, at 2,000 wins a second, `3ed93135` lost all of its 3,354, 3,602 and 3,387 wins. With a sync at most every 10 ms, the losses were 16, 17 and 22, and the oldest was 11 ms old.

## The options for the write

[mapped-store.c](mapped-store.c) times both at 5,000 wins a second, on ext4 and busy processors, with three runs of each in turn.

| µs | Holds the thread that bids: median, p99.9 | Until it would outlast a kill: median, p99 |
|---|---|---|
| A store into a mapped file | 0.1 to 0.2, 47 to 71 | 0.1, 27 to 33 |
| **Waking a writer** | 11, 439 to 1,267 | 25 to 34, 1,433 to 1,728 |

The mapping wins on a sound disk, by more than we expected. We still chose the writer. Each sync makes the mapped pages read-only again, so over one store in a hundred goes through the file system, which is its p99 above. On a stalled disk that store would stall, in Java code, where it also holds up the JVM's next safepoint, and on a failing one it is a `SIGBUS`.
A sick disk would then stop every answer, where today it costs none. That is reasoned and was not run. The mapping would save about 30 µs of wins, which is 0.15 of a win at each kill at this rate.

A mapping in `/dev/shm` can't stall, but it is outside the data folder, which is what operators are told to keep, and it needs the writer anyway for a loss of power.

## The options for the nap

A shorter nap for all would give up the batching of bid requests. So the sockets that carry wins, and new ones, are also in a second epoll set. The nap waits on that, serves only them, and goes on. That left out a win on a connection of bid requests, [until later](#the-last-four-waits).

## The sync

Syncs have a thread of their own, so that writes never wait for one. At first they began at most every 10 ms, for fear that a stream of wins would keep a core busy. That gap is [gone](#the-last-four-waits).

## What it costs

`bench --one-bidder --bidder-threads 1 --campaigns 4000 --rate 15000 --duration 15s`, on 4 vCPUs for everything, without and with this change in turn. On so few processors a local cluster runs without the optimising compiler. Four bidders shared 302 wins a second, so almost every win paid for a wake-up and a sync of its own.

| | Without | With |
|---|---|---|
| Answers per CPU-second | 11,367, 10,963, 10,708 | **10,425, 10,341, 9,669** |
| Millicores of the request threads | 731, 744, 782 | 766, 782, 811 |
| Millicores of the writers and syncers | 14, 14, 14 | 72, 72, 82 |
| p99, ms | 6.1, 4.9, 8.1 | 5.0, **82**, 17 |

That is 6 to 10% at this small load, or about 0.3 ms for each win. The syncs are at most 100 a second for each shard, so their share should fall at higher loads, which we did not measure.
In the second run 1% of the answers were late, all of them no-bids, which amounts to one stall of about 150 ms. The machine was shared, and we did not find the cause. The third run's audit and floor overlapped a build.

## The last four waits

An independent reader, which was a model, held that three waits were still longer than the hardware requires. Measuring them showed a fourth. These runs are on 4 vCPUs of a machine with a load of 40, with the optimising compiler and G1.

### A killed process kept its sockets while it died

Our first measurement missed this, by counting only the wins that were sent before the kill. Linux frees a process's memory before it closes its files, and the kernel takes wins all that time. We had put it at 20 to 100 ms, but that was with ZGC, on a local cluster's settings for small machines.

| Option | Outcome |
|---|---|
| A supervisor holds the listening socket | Not built. It saves only wins on new connections, and bid requests would wait there for the restart too |
| A second process holds every socket, and reads what is left in them | Not built. It could read nothing that is encrypted, without a copy of every session's state after every record |
| The listener's threads get a table of files of their own, which closes as they exit | Not built. The JVM assumes one table, as when a thread loads a class from a jar that another opened |
| **A second process shares the memory**, so that freeing it falls to that one | Chosen, as `MemoryHolder` |

| ms from `kill -9` until the first and the last of 200 sockets close, with 190 MB resident | First | Last |
|---|---|---|
| Alone | 10.9, 17.1, 14.7 | 12.8, 20.5, 16.5 |
| **With the holder**, here a prototype in C | 1.5, 0.6, 1.0 | 4.5, 2.7, 3.8 |
| Both killed, as by systemd or the OOM killer | 23.2, 1.0 | 26.0, 3.4 |

With both killed, whichever ends last frees the memory. Under load, `wire_crash_under_load --kill` sent 146, 86 and 166 wins after the kill was due without the holder, and 76, 14 and 20 with it. That includes the killer's own wait for a processor.

We had turned this down as needing native code. It does not: `clone` can start the child in `setcontext`, and a chain of contexts then makes its six system calls. It costs a line in `ps`. It has run only on x86-64.

### The gap between syncs

| Wins lost to a simulated loss of power, at 2,000 a second | Count | The oldest, ms |
|---|---|---|
| A sync at most every 10 ms | 2, 13, 1 | 0.8, 6.0, 0.3 |
| **One sync after another** | 0, 0, 1 | Under 0.1 |

`duel` at 12,000 requests and 260 wins a second could not see a cost: the bidder's other threads took 17.6 µs a request before, and 14.3 and 15.7 in two bidders after. So the noise was larger than any cost. The most that it can cost is one thread for each shard, which mostly waits for the disk.

### Wins on connections of bid requests

A client that has one pool for a host sends a win on any idle connection, so watching the connections that have carried one would miss most. Instead, a thread that has seen both kinds on one connection takes no nap for ten minutes. In the same `duel` it took 34.1 µs a request against 29.2. Capacity is the same, since a full thread never naps, and fleets whose notices have their own connections pay nothing.
Connections that have carried only losses are now watched in naps too.

We expected that to end it, and it changed nothing. The script pipelines, and a connection was not read at all while a bid request waited behind an unanswered win. It is now read until 32 KiB of them wait.

| `wire_crash_under_load --kill --mixed`, at 4,000 wins a second | Lost | The oldest, ms |
|---|---|---|
| Before | 59, 418, 417 | 14, 104, 104 |
| No naps | 392, 153, 224 | 96, 34, 56 |
| **And reading on** | 0, 0, 0 | |

## One thread writes and syncs

Writing and syncing had become a tenth of a bidder, and the aim was to go from 5.9 µs a request to 2. **That was missed: it fell by a sixth to a fifth.** A C loop timed the options twice, with a record of 150 bytes every 3.5 ms and its copy, on ext4 without a journal on a busy virtual disk that has a write cache.

| | The process's CPU for a win, µs | Until durable, µs |
|---|---|---|
| Waking alone | 20, 17 | |
| And both writes | 37, 32 | |
| A writer and a syncer, as before | 189, 212 | 553, 555 |
| The same into a file that was filled beforehand | 216, 203 | 616, 548 |
| **One thread for both** | 179, 163 | 559, 504 |
| One thread, into a filled file | 164, 172 | 534, 563 |
| One thread, with `O_DIRECT` and `O_DSYNC` into a filled file | 176, 153 | 537, 529 |
| That write by `io_submit` | 95, 88 | Not measured |
| A plain write, and its sync by `io_submit` | 50, 42 | Not measured |

The last two look like the answer, and we did not take them. This disk can't force one write past its cache, so the kernel still has to flush it, and does that on threads of its own, which `bench` does not count. We reason that the machine saves little, and did not measure those threads. A disk that can force a write should be tried. A filled file gained nothing that we could see, and 76440c80 would take its filler for damage.

`PageThreads` now syncs on the thread that wrote. A second thread is woken only for a win that comes during a sync, so no write waits for one.

| | 76440c80, with no copy | Now, with the copy |
|---|---|---|
| Millicores in three pairs of `bench` at 50,000 requests a second | 247, 239, 291 | 192, 199, 231 |
| µs a request in `steady`, at 10,000 a second | 4.7 to 5.2 | 3.9 to 4.2 |
| The same at 2,000 | 6.8 to 7.0 | 5.9 to 6.1 |

`wire_crash_under_load` ran three times each way, at 2,000 wins a second. Losses of power took 1, 0 and 1 wins just before this change, and 0, 0 and 1 after it. Kills took none. A sync no longer waits for a wake-up, but it does now follow the copy's write and any removal of pages in the same step. So a copy whose write stalls holds up that sync, where it held up only later writes.

What stands in the way is the sync itself, at about 130 µs of this machine's CPU, mostly in traps to the host and in sleeps. At one win in 46 requests that alone is 2.8 µs. Only a sync that serves several wins would be cheaper, and that lengthens the gap.

Connections that have carried only losses are [no longer watched in naps](leaner-wire.md#losses-and-what-that-rule-gives-up), unless their thread has seen a sender mix them with wins.

## What is left

**The kernel acknowledges bytes before any process has them.** A frozen bidder's kernel goes on taking wins, and a kill then loses them all, as `wire_kill_at_arrival` shows. So does a killed one's, until it has closed the sockets, and no code of ours runs by then. No server can prevent that: the sender of a win that got no answer has to retry or to accept the loss.

A win also waits in its socket while its thread works through a turn, or while its sender is held back because memory is bounded. And the first notice that a thread gets among bid requests in ten minutes can wait for one nap. Only never napping would end that, at 15% or more of every fleet's CPU.
