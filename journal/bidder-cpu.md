# Where a bidder's CPU goes

## The problem

Timed in a loop, an auction takes 7–10 µs. In the first `bench` a bidder spent 55 µs a request, and the floor 25.

A small C probe on the Xeon virtual machine explained the gap. A system call costs 89 ns, a cache miss 140–330 ns (700 ns
across 256 MB without huge pages), and one sleep and wake-up 31 µs of CPU. So the plan to batch system calls through
io_uring was a wrong guess, and was dropped unbuilt: there are about two a request, and entering the kernel is under 1% of
the cost. What counts is memory touched, and wake-ups.

After the first changes below, async-profiler showed a flat profile:

| Share of the process | |
|---|---|
| Kernel, mostly loopback TCP, which runs the receiver's side inside the send | 33% |
| Index and rules | 22% |
| Reading JSON | 17% |
| Netty, HTTP framing, routing, signing and metrics | 17% |
| Other threads: leases, notices, compiler | 11% |

## What was tried

Unless it says otherwise, a row compares bidders that ran at the same time on a shared Xeon, each with two threads and its own
generator at 20,000 or 25,000 requests a second. Figures are process CPU in µs a request. Differences under 10% are near the noise.

| Change | Without | With | Kept |
|---|---|---|---|
| Serve sockets once a millisecond and sleep in between (`974f42c` has a switch) | 49.3, 53.8, 66.8 | 45.7, 45.2, 61.7 | Yes |
| Every 2 ms instead | 43.6 | 42.6 | No |
| That, plus a Bloom filter before the index's tables and shared arrays (`a9ffd7d`) | 56.4 | 52.3 | Yes |
| G1 with huge pages in place of ZGC (flags only) | 54.7, 46.9, 43.9 | 45.7, 43.6, 44.4 | No |
| Generational Shenandoah in place of ZGC (flags only) | 46.9 | 53.9 | No |
| Count 4 misses, not 64, while a campaign's money is scarce | 61.7, 61.9, 57.3 | 57.8, 60.0, 50.7 | Yes, `faa957c` |

**The millisecond** costs 0.9 ms of median latency, and gained far less than the price of a wake-up suggested. It gains nothing
once a thread is saturated. One pair of runs on a quiet EPYC showed no gain either: 36% of the floor with it and without. It stays
because it won every unsaturated side-by-side run on the Xeon. The floor does not do this, so it flatters that comparison by whatever it gains.

**The collector** was [later changed](bidder-collector.md). G1 paused for 4–20 ms about once a second with a 32 MB young generation, which would break the latency
target. Its lead shrank as the index touched less memory, and in the last run was gone. ZGC's heap gets huge pages only where
`shmem_enabled` allows them, which it did on none of our machines. The flag is on for all three roles, and was not measured apart.

**The index** also keeps a list's ranks apart from the rest of its entries, since most are passed over as unfunded, and takes each
step of the look-up for all keys at once. Neither was measured apart.

**Counted misses.** A slice that runs dry counts 64 more matches, to learn the demand. A counter in the auction showed up to
7 refused reservations a request after a start, and up to 4 each time that lapsed money came back to the 12,000 nearly spent
campaigns, against 0.02 otherwise. Those waves are our best guess at why a bidder at 90% of capacity has slow seconds.
Counting 4 while money is scarce moved spend in `simulate-delivery` by at most 0.13 points, at 10 and at 600 bidders.
The step to 90% has not been run again since.

## The second pass

Reading, the index, the collector and the sockets each have a file of their own: [request-reader.md](request-reader.md),
[campaign-index.md](campaign-index.md), [bidder-start-up.md](bidder-start-up.md) and [socket-rounds.md](socket-rounds.md). G1, rejected
above, won once a request left less garbage. These changes were too small to time apart on the shared machine, so we counted what they remove:

| Change | Counted |
|---|---|
| Stop counting misses that have brought no money for a second (`2b40abf`) | Before it, a fresh bidder made 1.3–1.5 refused reservations a request for its first 28 s, and 0.17 afterwards. Delivery in six simulated cases moved by at most 0.2 points, and bidders' reports fell by 13% |
| Remember what each bid URL means (`b7c867a`) | Parsing the target was 500 of a request's 1,400 bytes of garbage |
| Hold small batches of notices (`f49ea02`) | From up to 200 messages a second a bidder to about 45. Sending and receiving them was half of the links thread |

Counting 4 misses for scarce money had not cured the waves, as we had assumed. Every slice starts by counting 64, and a campaign whose
money is all in bids is not marked scarce, since nobody holds any to give back.

The URL is compared in constant time, as it holds a key. A hash map would have been shorter, and would have leaked through timing.

Not done, at about 1% each in the profile: the revision and the price kept in the slice and not in its listing, metrics for each thread,
and signing without garbage (about 450 bytes a request), which would need a second encoder for the token.

## The third pass

On a quiet EPYC at 60,000 requests a second, a bidder's profile was: sending 35%, receiving 10%, polling and napping 6%, the auction 14%, JSON 12.5%, the links
thread 5.5%. Two copies of one build, side by side, differed by 3% in one run and 18% in the next, so nothing of a few percent can be seen end to end.

| Tried | In the profile | Kept |
|---|---|---|
| Edge-triggered polling (`4c7fc9b`) | Polling fell from 3.5% to 2.9%, and receiving rose from 9.9% to 11.5%. The cache misses had only moved | No |
| Counters and a histogram for each thread, in place of the library's (`c736ab9`) | About 1% gone | No: it replaces a library for a gain that we can't measure |
| IPv4 sockets (a flag) | 22.5 µs a request, between two controls of 20.9 and 24.7 | No |

One guarded chain for all of a round's bids might save 2–3%. We did not build it, since a paused processor could then make a dozen bids late, and not one.

## Still slow

- The kernel is now about half of a bidder's CPU. On loopback, a third of that is the receiver's side of each answer.
- A guarded send takes about a quarter longer than a plain no-bid's, though it also carries more bytes.

## What 346d2d1 lost against f5b803d

`bench` showed 8.6% fewer answers per CPU-second for all servers, and 5.6% for the bidders alone. Two bidders of each build were profiled at 25,000 requests a
second each, twice, with one cluster after the other. These are the means of the four profiles, in µs for a request.

| | `f5b803d` | `346d2d1` | What changed between them |
|---|---|---|---|
| Syntax | 1.79 | 1.81 | |
| Readers above the cursor | 1.51 | 1.75 | Each entry of a list is checked for its spelling, and more fields are read |
| Index and rules | 2.12 | 2.42 | More rules |
| Signing | 0.40 | 0.47 | Longer tokens, written as records |
| Reserving, response, metrics and routing | 1.24 | 1.31 | |
| Notices, sends, the event loop and the kernel | 16.0 | 16.5 | |
| The request thread | 23.1 | 24.2 | |
| Other threads | 2.5 | 3.1 | |

So the request thread lost about 5%, half of it to checks that a right answer needs. The readers' share has not been won back.

Copying constant text in bulk took a little from the response. Three ideas were weighed and not built. Starting each HMAC from saved states would spare two SHA-256
blocks of five, but the JDK can only clone a digest, which we expect to cost as much. Counters for each thread would replace a library to save under 0.15 µs. Reserving is
mostly cache misses on the way to the campaign's slice, which no change to that code removes.
