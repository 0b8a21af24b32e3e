# A bidder's memory and warm-up

Every figure here comes from a shared 32-core machine at a load average of 50 or more. Sizes can be trusted; times can't.

**Memory.** Under ZGC's defaults, a bidder with one campaign reached 3.0 GB resident. With 40,000 campaigns its live objects
are 117 MB.

| Settings, 40,000 campaigns, after 12 s of load | Resident | Pauses, median and longest |
|---|---|---|
| ZGC, 64 MB to start, soft limit 256 MB, native trimming | 657 MB | 0.05 and 1.5 ms |
| G1, 64 MB to start, 48 MB young, native trimming | 487 MB | 22 and 49 ms, loading included |
| As the first, with memory returned after 2 s, two malloc arenas and one collector thread, at a lower rate | 372 MB | 0.05 and 0.3 ms |

Memory is now returned after 10 s, so that a heap that is collected every few seconds is not mapped afresh each time; that change was not measured apart.
ZGC stays, for its pauses. A fixed soft limit would have it collect without rest at 400,000 campaigns, so `HeapTarget` moves
the limit with the live size. With that, a bidder settled at 422 MB idle and 431 MB under load. Loading still peaks at 570 to 930 MB.

**Warm-up.** On the first end-to-end run, 5% of the answers in 10 s at 2,000 requests a second were late. A bidder now bids on
made-up requests first, through a listener, wallet and keys of their own, so that the same code is compiled and nothing can
reach the ledger.

The first version ran for 2 s on one connection. That was a wrong guess: on a busy machine each round trip waits for the
scheduler, and the compilers spend those seconds on the code that builds the index. At 5,000 requests a second, answers
were still late for four seconds, though the load generator was cold too. It now uses 16 connections and keeps going while
campaigns load.

On a quiet machine that is not enough. A fresh bidder was ready in 4.4 s, but at 25,000 requests a second its p99 was 113 ms
in the first second, 46 ms in the next, and 3 ms from then on. A start takes 13 to 15 CPU-seconds: 7 in the optimising
compiler, 2 in the main thread (0.4 of it Netty loading Bouncy Castle), and 2 each in indexing and collecting its 480 MB of garbage.

**The JDK's ahead-of-time cache**, trained on a real bidder under load and run beside one without it (both on G1, on a busy
machine), cut the time to ready from 5.9 to 4.5 s and the CPU from 13.6 to 11.7 s, for 50 MB more memory. It is not shipped: training
needs a running cluster, the cache is tied to one JDK build, and it holds no compiled code, which is what the first second lacks.
The warm-up's limit now counts from the start of the process instead.
