# What makes the tail through a bulk edit

## The problem

`bench --scenario latency` edits the prices of all 40,000 campaigns and then their end times. Its worst second has a p99 of about 100 ms, against a target of 5. [cost-of-edits.md](cost-of-edits.md) blamed the collector. **The target is still missed, and the figure has not moved.** This entry says what does not cause it.

## Options of the bidder's JVM

Each run had 8 vCPUs of an idle EPYC for all thirteen nodes and the generator, with `--capacity 26000 --bidder-threads 1 --duration 25s`. Four ran side by side. Only the bidders' options differed.

| | Worst second's p99, ms | Longest pauses in the edits, ms |
|---|---|---|
| `76440c80` | 80, 22 | 13, 5 |
| `f6bb2d79` | 160, 116 | 14, 8 |
| A young generation of 12 MB | 116 | 11 |
| The full warm-up | 101, 118 | 15, 15 |
| Both | 101, 328 | 11, 25 |
| ZGC and the full warm-up | 334, 224 | None |
| No speculation (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 136 | 9 |

The tail stays without pauses, and without deoptimisation. It lasts three or four seconds, which is about as long as the ledger works on the edit. The release's two runs were the best of the twelve. They are too few to show a regression, or to rule one out.

## A request thread with a processor of its own

The generator had one processor, the request thread another, and the ledger, the broker and the bidder's other threads shared a third. This is one run, at 8,000 requests a second on 512 connections.

| Seconds | p99, ms |
|---|---|
| Before and after the edits, which is the naps | 10.4–11.6 |
| Eleven of the fourteen in the edits | 10.4–12.5 |
| The other three | 19, 27, 25 |

The log has exactly three long pauses, of 17, 26 and 27 ms, at about those times. The collector's threads shared the ledger's processor. In the two runs before it, the request thread's own CPU time barely rose through either edit, so requests do not become dearer.

So we take most of the benchmark's 100 ms to be waiting for a processor, while five ledger nodes apply the edit and compile its code. That is an inference, since the waits were not measured in `bench` itself.

## Wrong guesses

- **Deoptimisation.** The first edit does throw away compiled code in `Prices.isOverdue`, `Slices.reserve`, `Permit.isSuperseded`, `FundedSlots.recheck` and `Slots.remove`. A first run without speculation seemed to halve the tail. The table above showed that it does not.
- **Our own rig.** With 64 connections it showed 93 ms for seconds on end beside an idle request thread. A connection carries one request at a time, so a round trip of over 8 ms queued requests in the generator. `bench` has the same knee, at its connections divided by its rate, and it may magnify short stalls there too.

## What stands in the way

1. A quiet second's p99 is already 4 to 7 ms in `bench`, because of the naps.
2. A young collection in an edit takes 5 to 15 ms. The two edits make 360 MB of garbage, and what survives is probably the new listings, the waiting definitions and new postings. Definitions are 100 MB of it in three copies, and postings 70. Finding the exclusion keys made about 20 MB, and now makes none; that was not timed by itself.
3. In `bench`, the ledger's own cost for a bulk edit, on processors that it shares with the bidder.
