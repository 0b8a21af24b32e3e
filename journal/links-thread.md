# What a small bidder's links cost

[At full size](where-the-time-goes.md) the links' thread took 13 millicores in each bidder, and had never been profiled. We ran one bidder with 40,000 campaigns at 2,000 requests a second, on a busy machine, and sampled that thread for 60 s from the 80th second on. It took 16.7 millicores, beside 99 for requests, and woke 29 times a second.

| | Share |
|---|---|
| Reviewing the slices that were bid from, and building renewals | 19% |
| Reading: the socket and TLS | 11% |
| Decoding and applying replies and receipts | 11% |
| Writing: TLS and the socket | 9% |
| The status report, once a second | 8% |
| Waiting and waking | 8% |
| The rest of a tick: notices, claims and encoding | 8% |
| Stacks that the profiler could not walk | 22% |

**Nothing was changed.** The profile is flat, and a wake-up takes 570 µs. The largest leaf is `Totals.get`, a plain read of an array, at 6.6%, which suggests cold caches. We had no counters to prove that.
The bound is about 2 millicores, by our estimate: 29 wake-ups at 30 µs, and 800 slices a second at a few cache misses each.

What could gain is fewer wake-ups, and each way has a price. Renewing five times a second in place of ten would take 0.1 s from every permit and add it to every win's answer. Reading each batch of slices ahead in a short loop could save a third of the first row, which is 1 millicore of the bidder's 150.

[Later](small-bidders.md) nearly half of this turned out to be code that the JVM had not yet optimised.
