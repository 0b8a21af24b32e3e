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

## Warm when ready

Figures from here on are from four shared Xeon vCPUs that also ran the ledger, a broker and the generator, with 40,000 campaigns.
The collector is now [G1](bidder-collector.md).

`-Xlog:deoptimization=debug` showed the cause within a minute. In the first 300 ms of real traffic, a dozen of the request
path's methods met a branch that the rehearsal had never taken, and their compiled code was thrown away. Three fixed requests
had left out whole kinds of branch: a thread's first request, a notice, a campaign with no money, a long list.

| At 15,000 requests a second | Compilers' CPU in the first 12 s of load |
|---|---|
| Before | 6.0 s |
| No speculation (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 4.3 s |
| That, and less inlining (`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`) | 1.3 s |
| Less inlining alone | 2.2–2.8 s |
| Less inlining and the new rehearsal (`ae46bb6`) | 0.7 s |

Side by side, a request thread took 40.1 µs a request as it was, 39.6 with less inlining, and 43.3 with no speculation too. So
speculation stays, although without it no traffic could surprise the compiler.

The new rehearsal draws requests and campaigns from templates, sends a notice for each bid, edits campaigns, lets some run dry,
sheds requests, and moves to a new listener several times. It starts before the node opens, which takes a second on one thread. One
trap was not a branch at all: the rehearsal and the bidder gave the router their settings through different lambdas, so its check of the class failed.

**A wrong guess.** Our own harness still showed a p99 of about 100 ms in the first second. A new generator showed 168 ms against a bidder
that had long been warm, so that figure was the generator's own start.

**The result.** On a quiet EPYC, `bench --scenario fresh-bidder` on `7740063` was ready in 4.2 s with 373 MB. Its first second had a p99 of 29 ms, where it had been 98–113, and
where a control without the restart had 4. The rest [was not the compiler](miss-allowance.md). On the Xeon, `wrk` at 17,000 requests
a second saw 8–13 ms in the first second and 5–10 in the next two; it waits for each answer, so it understates stalls. Those runs showed the first long block list loading the JDK's
sorting classes on a request thread, so the rehearsal now has one.

**Still cold.** On three busy
processors the compiler has about a second of work left when the bidder reports ready.

**The ahead-of-time cache, again.** Trained on a loaded bidder and tried twice on three processors, it cut the time to ready from 5.0 and 5.8 s to 4.2 and
4.5, and the compilers' CPU in the first four seconds of load from 1.2 and 2.1 s to 0.3, for about 10 MB. That is a real gain on a small machine.
It is tied to one JDK build and one set of jars, so a release can't carry it, and a checkout would have to train again after each build. The manual gives the commands instead.

## Warm over HTTPS

The rehearsal ran in plain, so a bidder that served HTTPS loaded its TLS path under load. It now uses the fleet's own certificate, with a client on
the same BoringSSL engine. The JDK's client would have been less code, but we expected its handshakes to use up the rehearsal's time in the interpreter. A third of the requests are gzipped.

The deoptimisation log of a real first second then showed what else was missing:

| What threw out compiled code | Now |
|---|---|
| The rehearsal passed `List.of` where the bidder passed another class of list | Both are copied into one class |
| A body over 4 KB, and an exchange that states `gdpr` | Both are rehearsed |
| The first scrape of the metrics | It scrapes its own |
| Thousands of campaigns without money, which use up the [miss allowance](miss-allowance.md) and load the JDK's sorting classes | The rehearsal empties its wallet now and then. **The one log taken since still showed both** |

`bench --scenario fresh-bidder --bidder-threads 1`, three runs each in turn, on half of a 32-vCPU EPYC whose other half ran the other row:

| First second's p99 in ms (the same load with no restart) | `bf04972` | `68f6b82` |
|---|---|---|
| Plain, 25,000 a second | 14 (5), **16** (5), 12 (6) | 12 (4), 8 (9), 13 (4) |
| HTTPS and gzip, 20,000 a second | **103** (50), **103** (88), **107** (96) | 14 (29), **32** (7), **95** (9) |

**The target of 15 ms is met in plain, and missed over HTTPS in two runs of three.** The older build could not carry the HTTPS load even when warm, so that row
shows the [cheaper HTTPS path](https-and-gzip.md) too, and the rehearsal's own share is not known.

At 15,000 a second on a busier machine, four first seconds had 7, 18, 22 and 1,044 ms, and one at 12,000 had 8. In the worst the bidders used half a core in all, and we
suspect the generator, which shared its processors. The run with 7 ms was profiled: under 2% of the request thread's samples in its first second were in code that was not
yet optimised, and the thread was 58% busy, against 54% later. The slow runs were not profiled, so their cause is open.
