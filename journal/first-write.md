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

A shorter nap for all would give up the batching of bid requests. So the sockets that carry wins, and new ones, are also in a second epoll set. The nap waits on that, serves only them, and goes on. A win on a connection that mostly carries bid requests still waits for the turn.

## The sync

The first win after a quiet spell is synced at once, and later ones at most every 10 ms, on a thread of their own so that writes never wait for a sync. We did not measure syncs with no gap. They would shorten the 10 ms to the disk's own time, and keep that thread and the disk busy without pause.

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

## What is left

**The kernel acknowledges bytes before any process has them.** A frozen bidder's kernel goes on taking wins, and a kill then loses them all, as `wire_kill_at_arrival` shows. No server can prevent that, since the sender of a win that got no answer has to retry or to accept the loss.

**A killed process keeps its sockets while it dies.** We had missed this, and our first measurement left it out by counting only the wins that were sent before the kill. It showed when the balancer still lost 2 to 4 wins on new connections at each kill.
By our reading, Linux frees a process's memory before it closes its files. In three kills on busy processors, 88, 414 and 294 of 4,000 wins a second were sent in that time, which is 20 to 100 ms. Those senders pipelined. One that waits for each answer loses at most one win on each connection, and gets a reset.

That part could be narrowed, and neither way is built:

| Idea | Would save | Against it |
|---|---|---|
| A supervisor holds the listening socket, as systemd can | Wins on new connections, which would wait for the restart | Bid requests would wait there too, and the drain and the dating of that queue both assume that it is the bidder's own |
| A second process shares the bidder's memory, so that the files close first | Nearly all | A raw `clone` from a JVM, and a supervisor or the OOM killer ends both at once |
