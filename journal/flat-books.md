# Flat books

## What holds today

An account is a row of two cache lines in an arena of longs, its open periods are a ring in another, and its day and its campaign have one line of sums each (`Accounts`, `OpenPeriods`, `Sums`).
A loss, a report, a grant and a closing touch no object of the campaign. A notice is applied from its bytes, and a win's row is packed as it is made. `Lookahead` decodes 64 notices
at a time and reads their lines first. Snapshots and the win log keep their layout.

**Applying costs 0.6 to 0.7 of what it did, which is still about ten times its bound.**

## The problem and the bound

Under `bench-ledger`, the applying thread was half of a follower: 195 millicores for 105,000 notices, 33,000 reports and 29,000 grants a second. The collector and its refinement took 46 more.
A C program that decodes six varints and changes four lines of flat arrays takes 64 ns a notice on the same machine, and Java reads cold lines at 15 ns each if a loop asks for many.

## How it was measured

We kept a replica's log from `bench` and from `bench-ledger`, both written by `8187283`. Several builds then applied each entry in turn, on one thread of one process, with a pause between entries.
The figure is that thread's CPU time. The host was running two to three threads for each processor, so only ratios mean much. One pair of builds gave 0.74 to 0.81 in five runs, so steps under 10% are not shown to be real.
Every run compared the win rows byte for byte. At the end of both logs, `8187283` read this build's snapshot and wrote the bytes of its own.

| Step | `bench-ledger`'s log, as a share of `8187283` |
|---|---|
| Flat accounts and rings alone | About 1.3, in separate processes. Each loss still found its campaign's object, and each grant its day, and nothing read those ahead any more |
| With budgets in the sums, notices from bytes, and rows packed at once (`43e0a575`) | 0.85 |
| Reading both ends of each row ahead, with varints read without branches | 0.74 to 0.81 |
| Looking ahead across an entry's batches (`18cdb015`) | 0.83 to 0.89, so it was removed |
| One array for each arena, where it had been chunks | 0.85 against that 0.88. It was [taken back](#memory) after these runs |
| Decoding once for both the look-ahead and the books | 0.74 against 0.75 |
| With the plain loop for varints again (`ecd0e1e3`) | 0.62, in one run |
| With arenas in chunks again, as it stands | **0.70**, in one run: 143 millicores against 203 |

On the log of `bench`, which has more reports than notices and closes periods, those last two builds took 0.55 and **0.62**: 15 millicores against 24. So chunks may cost a tenth. Garbage had fallen from 38 to 20 MB/s at the second step.

## Wrong guesses

- **That misses were all of it.** With caches warm, applying was no faster. Timers put a quarter of a notice's time in reading ahead, and nearly a third in decoding it three times.
- **That varints mispredict.** Reading eight bytes and compressing their bits took 80 ns for a loss, where the loop takes 57. A field's length is mostly that of the last, and the loop does not wait for the length to be worked out.
- **That a row is one line.** Only an array that starts a region of the heap is aligned. Until the look-ahead read both ends of a row, the books missed its second line.
- **That flat tables need no look-ahead.** Java has no prefetch instruction, and applying a notice is too long for the processor to reach the next one's misses. `Prefetch` went, and a smaller form of it stays.
- **A profiler that samples every 0.25 ms** raised the times by half, and a cache that we emptied between entries told us little more than a pause.

The compiler's default inlining gained 2 to 5% over the ledger's limits, which is not worth [its time to compile](ledger-cpu.md#the-compiler-and-the-collector).

## Memory

`simulate scale --wins 100000` plays six minutes of a full window. With one array for each arena, and rings that doubled, the heap reached 856 MB, and an entry that grew the array took up to 668 ms.
Nearly half of the rings' arena was the smaller blocks that they had left behind. Arenas are chunks again, which never move, and a ring has room for 4, 16 or 72 periods before it doubles.
The heap is then 492 MB after five minutes, against 447 on `8187283`, and no entry after the first minute takes over 6 ms. Applying takes 0.12 of a core against 0.19 to 0.25, in runs on a busy host.

## Snapshots

A campaign is still one page, so that `8187283` can read a snapshot until the upgrade. Its sums note the last snapshot that they have seen, and call on the page only at their first change after one. So accounts and moves of money
need no call of their own, and the second copy of each account's totals is gone. Edits, midnights and a win's figures by exchange still call `beforeChange`.

## What is left

- An entry's notices are decoded once to check them and once to apply them. That takes 57 ns for a loss and 190 for a win, whose request id is spelled out both times and then packed again.
- A win reads its campaign's id and its day's figures by exchange, which are objects. So are the parts of the sets of bids.
- Reports, allotments and grants are lists of records.
- An arena never shrinks.
