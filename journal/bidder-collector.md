# The bidder's collector

## The problem

ZGC was chosen for its pauses, when G1's lead in CPU seemed to have gone. Once the request path was leaner, the lead was back.
ZGC has a barrier on each load of a reference, 8-byte references, and a heap in shared memory, which got no huge pages on any of our machines.
We did not separate the three.

## Options

Three bidders ran side by side on four shared Xeon vCPUs, each at 10,000 requests a second with 40,000 campaigns.

| Request thread, µs a request | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| ZGC | 43.6 | 42.1 | 37.8 |
| Shenandoah (generational in run 1) | 43.1 | 41.1 | 37.2 |
| G1 | 37.4 | 35.7 | 31.7 |

G1 is 15% cheaper, and it can't stall a request for want of memory as ZGC can in a small heap. **It pays with pauses:** about 5 ms
for each 60 MB allocated, and some 20 of 10–40 ms in a bulk edit of every campaign, on those crowded processors. `-XX:+UseZGC` remains for those who prefer the tail.

On a quiet EPYC, one run each and with other changes between them, one bidder's capacity went from 67,000 requests a second on ZGC to 80,000 on G1 (`7740063`).
At 70% of each, p99 went from 3.1 to 5.1 ms and p99.9 from 6.0 to 9.3. That was at 965 bytes a request.

The 5 ms is nearly all fixed cost: roots, cards and weak tables. One thread, a tenuring threshold of 0, and more concurrent refinement
all gave medians of 4.9 to 6.4 ms, within the noise. So only allocating less helps. Signing tokens and writing bid ids in place took a request from 965 to 630 bytes.
The young generation stops at 64 MB because the first pause of a bulk edit copies much of it: one took 73 ms.

## The heap's size

The first settings (`ef8ce54`) were tried only under steady load, and were wrong. G1 answers a burst of collections by growing, and a larger
heap puts off the marking that would free the old index.

| After four bulk edits | Committed | Resident | Pauses in all |
|---|---|---|---|
| `-XX:GCTimeRatio=1` | 11.6 GB | 1,244 MB | |
| No growth for the sake of pauses, marking at 75%, 30–45% kept free, from 320 MB | 424 MB | 590–610 MB | 0.9 s |
| The same from 64 MB | | 496 MB | 1.2 s |

The last is in use. We expected so tight a heap to shrink the young generation and to risk full collections. It did neither under steady load, and a
start from 24 MB had no full collection. The option that stops the growth, `G1ExpandByPercentOfAvailable`, is experimental, so check it with each new JDK.
