# HTTPS and gzip

## The problem

`bench` speaks plain HTTP, and many exchanges don't. After the move to G1, whose pauses come once for every 50 MB of garbage, we timed the
other ways in. `wrk -t1 -c128` saturated a one-thread bidder for 8 s with the workload's bodies, two bidders at a time on the shared Xeon.

| | CPU, µs a request | Pauses for each million requests |
|---|---|---|
| Plain | 24 | 22 |
| HTTPS | 31 | 170 |
| Gzipped requests | 48 | 660 |
| Gzip both ways | 55 | 650 |

At 25,000 requests a second, those are 4 and 16 pauses a second, which is enough to set the p99.

## Gzip

Nearly all the garbage was `readNBytes` growing a new result each time. A thread now decompresses into one buffer, which left 80 pauses a
million. CPU in three pairs of runs, before and after: 42 and 50, 45 and 33, 47 and 35 µs.

We had meant to keep an `Inflater` too, and read the gzip header by hand. The profile showed 31% of the process inside zlib and 3% in setting
up the stream, so the JDK's class stays.

## TLS

Each row is one pair of runs. The host's speed moved by a factor of two between rows.

| | Against | µs a request | Pauses for each million |
|---|---|---|---|
| BoringSSL | The JDK's engine | 30 / 32 | 36 / 175 |
| BoringSSL | The JDK's engine | 42 / 73 | 40 / 190 |
| BoringSSL | The JDK's, given heap buffers | 45 / 69 | 32 / 135 |
| The JDK's, given heap buffers | The JDK's engine | 48 / 38 | 120 / 180 |

BoringSSL won, and was already there for the links between nodes. The heap variant was a one-line experiment and was not committed.

It has a price, which a test found. Netty's wrapper answers a client's `close_notify` by closing both directions, where the JDK's TLS 1.3 leaves ours
open. A client that sends it before reading its answer now gets none. No money is affected: an unsent bid's goes back, and a win is saved
all the same. We judged that rarer than a need for a flat tail over HTTPS. The test now closes the TCP side alone.

## Left open

The bidder's rehearsal speaks no TLS, so that code is cold in a fresh bidder. The generator [has since learned it](floor-and-wire.md).
