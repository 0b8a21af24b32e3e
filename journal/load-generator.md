# The load generator and its record

## The problem

The audit has to say whether a bid was late, on a machine where the generator stalls as often as the servers do. It
also has to judge 860 M requests from a 12-minute run at 1.2 M a second, and the reference counter needs every one of
them, no-bids included.

## Telling a late bid from a paused generator

| Option | Verdict |
|---|---|
| Time the answer when the generator reads it | Invents late bids: any pause of the generator longer than `tmax` looks like one. Not built. |
| The JDK's selector, recording when each socket was last known to be empty | Portable, but gives an interval. Every bid during a pause of the generator becomes doubtful, and on a busy machine those are the moments that matter. Not built. |
| The kernel's receive time (`SO_TIMESTAMPNS`) | Exact, with one exception (below). Neither the JDK nor Netty hands it over for TCP, so it takes nine libc calls through the foreign function API, and Linux. **Chosen.** |

The send has no kernel time, since reading it from the error queue would add a system call to each request. The clock is
read on both sides of the write instead. A bid is late if it arrived more than `tmax` after the write returned.

The choice was tested sooner than planned. The first `bench` ran on a 32-core machine with a load average near 70, and
the generator fell a full second behind. By due time, 99.5% of the measured answers were late or missing. The audit
found 0 late bids in 620,474, because each had come back within `tmax` of its write.

Kernel times had a second use: the generator need not wake for answers. It sleeps until the next request is due, for at
least 100 µs, and then reads whatever has come. That floor is part of every latency that it reports.

## Requests as a pure function

A request's facts and its auction's outcome are drawn from (seed, stream, number) alone, by SplitMix64 and `StrictMath`,
so that any machine draws the same. The record stores the two numbers, and the audit draws the request again. Storing
bodies would take 2 TB for the full run, and a replayed pool of bodies would flatter every cache in the bidder.

An auction's outcome does not depend on who bids or how much. That is unrealistic, but it lets the reference counter
meet exactly the same auctions with its own bids.

## Mistakes

- **The generator's own speed counted requests that it had skipped.** An overloaded run showed 103,000 requests per
  CPU-second when 34,000 had been sent. It showed up only beside wrk, which made 66,000 on the same server.
- **25,000 requests a second for each thread was too many** on a shared machine. It is now 15,000.
- **Kernel times can invent a late bid after all.** Linux merges a FIN into unread data and gives both the FIN's time. In a
  probe, data sent at 0 ms and a close at 300 ms were stamped 311 ms. Two fault runs showed 6 or 7 late bids, all from a
  bidder that was killed while the generator was stalled. A slow answer with the end of the stream right behind it is
  now recorded as undecided, neither late nor on time.

## Its speed

The aim was 80,000 requests per CPU-second, and it is missed. In `bench` at 100,000 requests a second on a quiet 32-core
EPYC VM it makes 21,000–23,000, with seven threads, while the floor server makes 40,000. Saturating one thread on a busy
Xeon VM gave 34,000, against wrk's 66,000 with one fixed body. A profile put about 70% of the samples in the method
that makes the send, which on loopback also delivers the packet and wakes the server. Sleeping between requests is the
likely cause of the rest of the gap in `bench`; a longer sleep, or batching sends through io_uring, is untried.
