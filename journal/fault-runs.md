# Fault runs on real processes

Each run is a four-region cluster of 13 nodes under 1,000 requests a second, with 2,000 generated campaigns and 20
probes that every bidder holds money for. Half of the win notices are never retried. A probe is cut during each fault.

## Choices

- **Judge against every replica.** A rebuilt replica with a short win log would pass an audit that asked any one node.
- **A rule must be exercised.** A run fails if a promise that it exists to test comes out as `not exercised`.
- **End with a bulk pause**, and demand that every campaign comes to hold nothing. Probes alone would miss a leak in
  small campaigns, whose slices move most.
- **A full disk is `prlimit --fsize=0`.** A small file system needs root. Writes fail with EFBIG, not ENOSPC, and writes
  into space that was already allocated fail too.
- **Wrong clocks come from libfaketime**, with the monotonic clock left alone. A clock setting in the product would test only itself.

## What they found

All runs shared 32 cores with builds and other clusters, at load averages of 50 to 280.

**A corrupt log stopped a replica for good.** Ratis took one flipped byte in the open segment for a torn tail, and cut
the log at entry 189, below the snapshot at 549. Loading succeeded, so nothing was set aside, and every later append
failed with "gap between entries". No money was affected. A log that ends below its snapshot is now rebuilt.

**A dead bidder's money has little margin.** With the 5-minute window and overlapping faults (seed 4711), two bids' worth
came back 343.5 s after the cut, with 340 s allowed. From the timings and the code: the broker waits 10 s for the
bidder's lease to expire, and up to 5 s more to report its leftover as used. The ledger dates that by the broker's stamp at
that moment, and adds the permit (1.5 s), the period (up to 5 s) and the grace (15 s). That is up to 36.5 s of the 40,
so an election or a frozen bidder's last renewal can use up the rest. A lost broker's money took the window plus about 21 s.
A broker now reports an expired lease at once, with the stamp that it last gave that bidder. The same run then took
321.5 s at worst. The table below is from before that change.

**The exchange could invent late bids.** Two runs showed 6 and 7 bids about 190 ms late, at the moment of a kill. The
first guess was a bidder thread that had lost its processor inside the guarded send. But in the run that was examined, ten answers had
arrived in reverse order, 10 µs apart, as when a dying process's sockets are closed. Linux merges a FIN into unread data and
overwrites its receive time. A probe confirmed it: bytes sent at 0 ms and closed at 300 ms were stamped 311 ms, and
0.05 ms without the close. It needs the generator to stall across the kill. Such an answer's time is unknown, so it now counts as undecided.
The independent check found that this also excused a truly slow answer before a close. The wait until the generator's last
poll now counts against it.

**Late bids on new connections.** In the full-disk run, before any fault, 23 bids were late; those examined took 86 to 92 ms
with 80 ms allowed. The guard was on, and the exchange was still opening its connections. One bidder gave no-bids
until 59 ms after a burst of requests, fell silent for 33 ms, and then bid on requests of the same burst. So it took them to be
at least 20 ms younger than they were. The accept loop was taking one connection a turn, and dating the rest of
the queue too late; see [request-arrival-time.md](request-arrival-time.md).

**The audit blamed rightful write-offs**; see [auditing-from-outside.md](auditing-from-outside.md).

## Results with the 5-minute window

Seed 4711. No run overspent, or lost or doubled an acknowledged win.

| Run | Bids | Wins | Late bids | Worst cut from arrival | Worst return of money (340 s allowed) |
|---|---|---|---|---|---|
| Every process killed | 130,837 | 25,580 | 6, stamped by a FIN | 0 ms | 319.8 s |
| Frozen for 12 s and 90 s | 183,903 | 36,202 | 0 | 707 ms | 320.8 s |
| Region lost for good | 94,882 | 18,609 | 0 | 734 ms | 320.2 s |
| Replica restarted while a region is down | 138,732 | 27,204 | 0 | 895 ms | 321.4 s |
| Overlapping faults, two shards | 205,517 | 40,140 | 7, at a kill | 782 ms | **343.5 s** |
| Each role killed | 90,332 | 17,789 | 0 | 420 ms | 330.4 s |
| Frozen for 50 ms to 3 s | 56,182 | 10,932 | 0 | 887 ms | 326.9 s |
| Brief partitions | 52,509 | 10,053 | 0 | 980 ms | 324.1 s |
| Partition longer than the window | 181,534 | 34,690 | 0 | 170 ms | 317.7 s |
| Empty disk, old disk | 76,903 | 15,093 | 0 | 323 ms | |
| Old disk with lagging peers | 51,772 | 9,990 | 0 | 656 ms | |
| Corrupt log, snapshot and win log | 84,005 | 16,586 | 0 | 355 ms | |
| Full disk | 78,985 | 15,365 | **23** | 1.2 s | 318.7 s |
| Wall clocks wrong by a day | 128,705 | 25,390 | 0 | 834 ms | 332.1 s |

In the first five, load ran to the end. In the rest it stopped 50 s after the bulk pause, which could have hidden a wrong
bid as money returned, so that shortcut has been removed.

## Power loss on separate machines

Five ledger machines and four for brokers and bidders, in four sites 70–150 ms apart, at `ca43610` with the 5-minute window, 40,000
campaigns and 12,000 requests a second for 400 s. Power was cut, dropping unsynced writes, to the leader; to all five
ledgers, and to a bidder while they were down; to all nine machines; and to the five again. All ledger disks were also
held to 60 operations a second for 40 s, and one to 10 for 30 s.

Of 85,115 acknowledged wins none was lost or doubled, no budget was passed, and 339 notices that never got a 204 were saved all the same.

The audit also found **215 late bids** of 1.55 M. The five that it lists came from two bidders in the same 4 ms, with no fault under
way, and took about 105 ms. The generator was on another machine, behind a tunnel. In a second run without faults there were no late
bids, but 1% of bare UDP round trips on that path took more than the 10 ms allowance. So a stall of that network is the likely
cause. It is not proven, and the run predates the fix to the accept loop. Later runs put generators beside their bidders.

## One late response that the bidder could not have stopped

In one full run of the suite, with the 32 virtual processors oversubscribed sixfold, one response with two bids took 100.6 ms. It was one
in about 720,000 bids, and the guard was on. The guard's check and send are one system call, so this needs the processor
itself to stop inside that call, or the one that carries the timer. To see whether that happens, a real-time thread on each
processor slept 5 ms at a time for 45 s. Single processors stood still 11 times, for 30 to 134 ms. So the host does pause
them, and that is the likely cause, though no probe was running at the moment itself. Nothing inside the machine can
prevent it. The test was left as it is, and can fail this way again on a crowded host.

After the fixes to the accept loop, the exchange and the start-up gate, three of these ran again with the 5-minute window
(`4552ebf`, seed 15824): every process killed, the full disk, and the old disk with lagging peers. All held, with no late bid
in 440,883, 87,127 wins charged once, and money back in 318.3 s at worst.
