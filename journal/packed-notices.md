# A notice is packed once

## What holds today

A request thread verifies a notice's token into a reused object, and packs its fields straight onto the end of its shard's open batch. Those bytes are what the
broker relays, the leader logs and every replica applies. A broker joins batches by copying them. Each node looks through a batch once as it arrives, which checks it
and finds the few things that the node needs. Only the slow paths make objects: a win that is given up, a claim, and a search past the horizon.

Until a shard is at format 5, each step unpacks and writes the older layout, as its reader may be older.

## The problem

A win was decoded four times and encoded four times, and each decoding made a `Notice`, a `Bid`, a `Custody` and up to four strings. The leader also walked every
text of a batch twice to bound its size, which was 19% of its thread.

## The bound

A packed win is about 45 bytes. Passing it on is a copy of under a cache line, a few nanoseconds. Checking it is a dozen varints with unpredictable
lengths, so about 100 cycles, or 35 ns.

## Options

| Layout | Outcome |
|---|---|
| Each notice whole, at fixed offsets | Not built. It could be skipped and split anywhere, but a win would be about 110 bytes. A million a second to four followers is then 3.5 Gbit/s, against 1.4 |
| A new layout for format 5 | Not built. Format 4's logs and win rows need the old reader and writer for good, so there would be two |
| **Format 4's differences, with one more bit that restarts them** | Chosen. A run that owes nothing to the one before can be appended to any other |
| No check before the log | Not built. A broker merges many bidders' batches, so one bad batch would void the others |

A restart costs about 80 bytes, since its first notice has every field and spells its names. A light bidder's batch holds only a few wins, so 600 of them make the log's wins about half as long again
as they are in full batches. That is 0.4 MB a second at the job's 20,000 wins, and under 1% in full batches, where bytes matter.

One batch for each shard is shared by the request threads, under a lock that is held while a notice is packed. A batch for each thread would need no shared lines,
but would multiply the restarts and the messages by the number of threads.

## Results

One step of the path: a frame is decoded, checked against the limits and encoded again. The wins have UUIDs for request ids and 40,000 campaigns. Times are the thread's CPU
on one pinned processor of a busy host, as the median of 41 passes over 100,000 wins, with the builds run in turn two or three times.

| Build | In batches of 250 | Garbage a win | In batches of 4 |
|---|---|---|---|
| `8187283` | 378 and 463 ns | 539 bytes | 474 and 613 ns |
| Packed once | 111 to 154 ns | 199 bytes | 248 and 279 ns |
| The check spells no ids, and a frame's buffer grows once | 80 to 107 ns | 123 bytes | Not measured |

A win is 38 bytes in a full batch and 58 in a batch of four, in both builds. What garbage remains is three copies of those bytes. The step is two to three times its bound,
and we stopped there: at a million wins a second it is a tenth of a core at a broker and at the leader, and at the job's usual notices a hundredth.

On 300,000 wins with ids and names in several scripts, the writer on bytes gave the same format 4 as `8187283`'s, byte for byte. Replicas of both builds need that, since they must store the same win rows.

## Wake-ups

After this the notices were about a tenth of a bidder's links thread in `bench`, and most of that was the TLS record and the write that carry them. So a settled bidder now ticks every
100 ms, with each renewal, where it ticked twice as often, and the leader makes an entry every 100 ms and not every 80. By arithmetic a notice is answered 35 ms later on average. With 10,000 notices in memory
a bidder ticks every 10 ms, and with 2,000 wins waiting an entry is due after 40. The gain of the longer tick was not measured by itself.
