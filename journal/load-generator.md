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

Kernel times had a second use: the generator need not wake for answers. It sleeps until the next request is 250 µs overdue,
sends all that are due, and reads whatever has come. That wait is part of every latency that it reports.

## Requests as a pure function

A request's facts and its auction's outcome are drawn from (seed, stream, number) alone, by SplitMix64 and `StrictMath`,
so that any machine draws the same. The record stores the two numbers, and the audit draws the request again. Storing
bodies would take 2 TB for the full run, and a replayed pool of bodies would flatter every cache in the bidder.

An auction's outcome does not depend on who bids or how much. That is unrealistic, but it lets the reference counter
meet exactly the same auctions with its own bids.

## Mistakes

- **The generator's own speed counted requests that it had skipped.** An overloaded run showed 103,000 requests per
  CPU-second when 34,000 had been sent. It showed up only beside wrk, which made 66,000 on the same server.
- **25,000 requests a second for each thread was too many** on a shared machine. It became 15,000, and 20,000 once a request cost less.
- **Kernel times can invent a late bid after all.** Linux merges a FIN into unread data and gives both the FIN's time. In a
  probe, data sent at 0 ms and a close at 300 ms were stamped 311 ms. Two fault runs showed 6 or 7 late bids, all from a
  bidder that was killed while the generator was stalled. A slow answer with the end of the stream right behind it is
  now recorded as undecided, neither late nor on time.
- **A run with too many undecided bids passed.** `audit` and `bench` called lateness `not exercised` and exited 0. From 1%
  it is now a verdict of its own, which fails.
- **`bench` dropped half of the loss notices** at 100,000 requests a second (4,700 of 9,500 a second), and more at higher
  rates, since each took a connection for a trip across regions. That flattered every figure published before `d30c7d9`.

## Its speed

The first aim was 80,000 requests per CPU-second and the second 60,000. **Both are missed:** in `bench` on a 32-vCPU EPYC VM it
made 23,200 and now makes 27,700 at 100,000 requests a second, and about 32,000 at 380,000.

The gap to wrk was mostly not the generator's. One thread of each, saturated, against the floor server on a Xeon VM (one or
two runs each; this VM varies by 20%):

| Client | Requests per CPU-second | The floor's answers per CPU-second |
|---|---|---|
| wrk, replaying 40,000 bodies | 88,000 and 98,000 | 84,000 and 93,000 |
| The generator before, saturated | 86,000 | 66,000 |
| The generator now, saturated | 88,000 | 75,000 |
| Before, at 25,000 a second on two threads | 24,000 | 41,000 |
| Now, on one thread, with turns of 100, 250, 500 and 1,000 µs | 31,000, 46,000, 37,000, 36,000 | 54,000, 40,000, 48,000, 41,000 |

So a thread that never sleeps is three times as cheap, in any of these programs. That is also why the floor measures 40,000
in `bench` and 132,000 under wrk elsewhere: at an open-loop rate it sleeps and wakes for nearly every request. One guess was that
the servers paid to wake the generator. They do not, since it has never waited in epoll.

With real bids, about 60% of its time is the kernel's, spread thinly over the loopback path, which delivers each request and wakes the server
inside the generator's `send`. That part alone allows about 52,000 requests per CPU-second.

| Change | Effect |
|---|---|
| Turns of 250 µs in place of sleeps of 100 µs, and 20,000 requests a second for each thread | Kept. Adds 0.1 ms to the median. Longer turns showed no gain through the noise, and make arrivals lumpier than a Poisson process |
| Names spelt from their ranks, and repeats found by rank | Kept. Drawing a request fell from 10.5% of the profile to 5.1%: tables of 170,000 strings missed the cache |
| Reno in place of the machine's BBR, request heads built once, a queue in place of a hash set | Kept. Each was 1–2% of the profile; not timed apart |
| A young collection every 0.5 s | Kept; see below |
| Reading bids without Jackson's data binding | Not built. It is 8% of the time, and would be a second hand-written JSON reader |
| io_uring for sends | Not built. Entering the kernel is about 1% |
| Reusing the most recent connection | Not built. It would warm the bidder's caches too, and idle most of 5,000 connections |

**What had capped the rate was memory.** A search for the peak failed at 312,000 requests a second and nearly passed at 407,000, with
latencies of exactly 1 s, which only a lagging generator produces. ZGC let the heap grow to 8 GB before collecting, and a VM's
first touch of a page is slow. At 380,000 a second, the p99 of each second was 112–1,028 ms in two runs as it was, 7–191 ms in two with
timed collections, and 9–167 ms in two with a fixed heap touched in advance. The runs were in that order but for the last, and the machine's memory warmed as
they went, so the size of the gain is uncertain. Timed collections won because they need no size.

### How much of a change in the figures is the generator's

The first version's servers (`d30e03b`) under its own generator and under this one, alternately, at 100,000 requests a second on the EPYC VM.
Median (range) of three, with seeds 8410–8412:

| | Its own generator | This one |
|---|---|---|
| Loss notices sent a second | 4,744 | 9,557 |
| The floor, answers per CPU-second | 39,348 (37,731–41,971) | 41,323 (41,130–42,256) |
| Bidders alone | 18,586 (16,329–18,587) | 17,587 (16,992–17,729) |
| All servers | 14,094 (12,233–14,111) | 13,126 (12,599–13,325) |
| p50, ms | 0.33 (0.33–0.39) | 0.43 (0.43–0.45) |
| The generator, requests per CPU-second | 23,211 (21,360–23,305) | 27,656 (26,926–28,107) |

None of the product's gain comes from the generator. It costs the servers about 7%, probably for the added notices, and may give the floor 5%.
Both lie within the old ranges.

## Less waiting

- **The capacity search** bisected with a run for each rate, and tried each failure twice: two minutes. It now plays a staircase of six rates in
  one run, coarse and then fine, and takes the highest step carried: 45 s. A step lasts 4 s, not 5, so it may find a slightly higher capacity, which makes the
  scenarios built on it harder.
- **The audit** checks the promises at about 900,000 requests a second (40 M in 45 s). The central counter must see requests in order, and manages about 120,000 on its one
  thread, so only the default scenario runs it. It was not made faster.
- **A cluster's start** takes 9 s on 32 idle processors and was left alone. Scenarios share a cluster instead.
