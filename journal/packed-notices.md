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

A restart costs about 50 bytes, since its first notice has every field. A light bidder's batch holds only a few notices, so 600 of them make the log's wins about twice as long
as the broker's repacking did. That is 1 MB a second more at the job's 20,000 wins, and it falls to 2% in full batches, where bytes matter.

One batch for each shard is shared by the request threads, under a lock that is held while a notice is packed. A batch for each thread would need no shared lines,
but would multiply the restarts and the messages by the number of threads.

