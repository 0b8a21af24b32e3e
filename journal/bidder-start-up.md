# A bidder's memory and warm-up

Every figure here comes from a shared 32-core machine at a load average of 50 or more. Sizes can be trusted; times can't.

**Memory.** Under ZGC's defaults, a bidder with one campaign reached 3.0 GB resident. With 40,000 campaigns its live objects
are 117 MB.

| Settings, 40,000 campaigns, after 12 s of load | Resident | Pauses, median and longest |
|---|---|---|
| ZGC, 64 MB to start, soft limit 256 MB, native trimming | 657 MB | 0.05 and 1.5 ms |
| G1, 64 MB to start, 48 MB young, native trimming | 487 MB | 22 and 49 ms, loading included |
| As the first, with memory returned after 2 s, two malloc arenas and one collector thread, at a lower rate | 372 MB | 0.05 and 0.3 ms |

ZGC stays, for its pauses. A fixed soft limit would have it collect without rest at 400,000 campaigns, so `HeapTarget` moves
the limit with the live size. With that, a bidder settled at 422 MB idle and 431 MB under load. Loading still peaks at 570 to 930 MB.

**Warm-up.** On the first end-to-end run, 5% of the answers in 10 s at 2,000 requests a second were late. A bidder now bids on
made-up requests first, through a listener, wallet and keys of their own, so that the same code is compiled and nothing can
reach the ledger.

The first version ran for 2 s on one connection. That was a wrong guess: on a busy machine each round trip waits for the
scheduler, and the compilers spend those seconds on the code that builds the index. At 5,000 requests a second, answers
were still late for four seconds, though the load generator was cold too. It now uses 16 connections and keeps going while
campaigns load. Whether that is enough has not been measured on a quiet machine.
