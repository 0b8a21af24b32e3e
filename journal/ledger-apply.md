# Halving the ledger's cost

Accounts are now rows, and notices are applied from their bytes: see [flat books](flat-books.md).

## The problem

At 1.2 M requests a second the ledger had to take half the CPU, half the win log and half the bytes between regions, and one shard had to commit 400,000 wins a
second where it managed 138,000. One machine can't make the requests for that, so `bench-ledger` plays the brokers. Its first runs gave 137,000 wins a second
and 31 MB/s, close to the 138,000 and 33 that separate machines had shown. That was partly luck: see the first trap below.

A follower took 0.5 cores under 20,000 wins and 85,000 losses a second. We had expected Raft's transport to lead, as [the last round](ledger-cpu.md) ended there. It was a sixth.

| Millicores, in a follower | Before | After |
|---|---|---|
| Applying entries | 252 | 125 |
| The collector | 82 | 26 |
| Transport and the Raft log | 85 | 44 |
| Snapshots | 38 | None fell in the 15 s |
| The compiler, 30 s into the load | 46 | 19 |

These are single profiles on busy, shared processors.

## Results

| `bench-ledger`, 20,000 wins and 85,000 losses a second | `346d2d1` | `91ba37e` |
|---|---|---|
| Five ledger nodes, cores | 3.11 | 1.45 |
| Win log, bytes a win | 134 | 41 |
| Raft between regions, MB/s | 22.8 | 8.5 |

That is one run each, in turn, 25 s into the load, on shared processors. A run of the new code that was measured after 335 s, when periods close and the compiler
has finished, took 1.22 cores. Part of the gain is not this page's: notices are packed in the log, and entries are further apart. A win waits 139 ms where it waited 110.

| Wins a second, with 800,000 offered, on 32 idle cores | Shards | Acknowledged | Cores |
|---|---|---|---|
| `479d695`, before this work, three runs | 1 | 174,000, 192,000, 257,000 | 6.1-6.6 |
| `3d0d8a9`, one run each | 1 | 354,000 | 6.0 |
| | 2 | 513,000 | 9.3 |
| | 4 | 790,000, nearly all that was offered | 10.6 |

**One shard misses 400,000.** Its applying thread is only half busy. The leader makes 21 entries a second of about 17,000 notices, near the cap of 20,000 for one, and its collector stops
it for 18% of the time, copying the notices that queue. Larger entries, or queueing notices as bytes, are untried. The default stays at one shard: it carries three times the job's
120,000 wins a second, and each further shard is another log whose entries cost CPU however little they hold.

## Applying waits for memory

A notice did almost no arithmetic, but it walked about fifteen objects, each a cache miss.

| Change | What we saw |
|---|---|
| A minute's bid numbers are a plain bitmap while it fills, and are compressed when it closes | Alone it gave little: 61 millicores became 48. We had blamed the binary search, but the misses only moved to the bitmap's word |
| Those words are prefetched for a whole batch, as accounts are | With this, about 20 |
| A lease finds its account in an array by campaign | One miss in place of a hash table's two |
| A day's totals are numbers that change in place | Each win had replaced an immutable record in a tree, which cost three misses and kept the collector copying |
| A loss no longer reads the campaign's terms, listing or days | They were read for checks that can't fail when money is released |
| An account's periods are a queue whose start moves | Closing one had shifted up to a kilobyte |

None of these changes a snapshot's bytes, so they need no new format. Counting late write-offs had meanwhile added a walk over a campaign's days to every grant, which
showed as 13 millicores. A campaign with no total budget now skips it.

We did not build two larger designs. Dropping the final losses of campaigns with plenty of money would remove most notices, but `held` and the flag for a win after
a loss would then depend on the budget. Keeping accounts in flat arrays off the heap would remove the remaining misses, at the price of rewriting the books.

## The win log

A block now holds one entry's rows as a single run, in [the coding that messages use](../docs/formats.md): each row gives only what differs from the last, a UUID takes 16 bytes,
and a campaign's id is spelled once a block. A win went from 134 bytes to 41, of which 18 are its request id. A row's number is still its block's offset plus its place, so cursors are unchanged.

Deflating blocks was not built. Replicas must write the same bytes at the same offsets, and no compressor promises the same output in its next version. Storing only the
campaign's number would save a few bytes more, but a backup's rows could then not be read without its books.

The packing first took a third of a replica's time for a win, mostly in branches on random hexadecimal digits and in a record's generated `equals`. Both are now written out.

## Two traps

- **The benchmark measured a follower.** Leadership moves to the home region half a minute after a start, and the played brokers stayed where they were, so some early runs
  paid for forwarding. It showed as 17 MB/s in one run and 8 in the next. The command now waits for the move.
- **The adaptive window starved losses.** Each entry took an eighth of it, and losses never hurry an entry, so at 80 ms apart the window was never full enough to grow:
  25,000 losses a second got through. No test had a fleet's losses without its wins. An entry's share now grows with the gap before it.

Packed entries also made 256 MB of log take about twice as long to replay, by our estimate, so snapshots now come every 128 MB.
