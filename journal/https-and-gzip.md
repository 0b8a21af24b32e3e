# HTTPS and gzip

The records and handshakes described here were replaced: see [tls-records.md](tls-records.md). So was the compression of answers: see [gzip.md](gzip.md).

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

## Half the cost again

Against a C server that only decrypts, gunzips and answers, HTTPS with gzip cost twice as much. In a profile of the process, zlib's inflate took 19%, its deflate 15%, and
Netty's pipeline kept TLS out of the [rounds](socket-rounds.md). The figures below are from a shared EPYC whose speed moved by half from minute to minute, so compare only within a row.

| Step | Options | Chosen |
|---|---|---|
| Gunzip 2.3 KB, and 8 KB | libdeflate from the `jlibdeflate` jar: 6.1 and 11.0 µs. Debian's 1.14 through a foreign call: 6.7 and 12.0 | The jar, which also needs no system package. It tells its errors apart only by their text, which a test pins |
| Compress a bid | libdeflate's fastest level takes 8.2 µs to make 544 bytes of about 780. Creatives deflated beforehand would take almost nothing, but need a compressed copy of each, and our own joining of deflate blocks and checksums | Bids under 2 KiB stay plain, which is all of the benchmark's. Larger ones use libdeflate |
| Decrypt 1,100 bytes and encrypt 400, over 256 sessions | Netty's `SSLEngine`: 0.75 and 0.46 µs. BoringSSL's own calls, on the engine's private handle: 0.63 and 0.37 | The engine. We had expected it to cost a microsecond. It also keeps the JDK's TLS working where there is no BoringSSL |
| TLS in the kernel | Not measured: this kernel is built without it | |

`TlsSocket` wraps either kind of socket, so the guard and the rounds serve TLS unchanged, and the pipeline's socket lost its TLS code.

Handshakes could have stayed on the request thread with only the signature sent elsewhere, as before. But both sides of one take 0.8 ms, much of it the key exchange, which
can't be sent elsewhere, and a failover brings thousands. So Netty's `SslHandler` does them on another thread and then hands over the engine. It is fed a record at a time, so none of the first request
is left inside it. It starts eight a millisecond, since otherwise a finished handshake's request waits behind every new hello.

| One thread, CPU in µs a request, interleaved | Before | After (`62d9915`) | The C server |
|---|---|---|---|
| HTTPS and gzip at 20,000 a second | 48.7, 45.6 | 39.0, 36.1 | 25.4, 24.3 |
| p99 in ms | 16.2, 12.5 | 2.7, 2.1 | 1.6, 1.5 |

A step from 19,000 to 28,500 a second on 3,000 new TLS connections shed nothing, and its worst second's p99 was 7.3 ms. Over 1,500 freezes of 25 ms, with a 10 ms deadline, none of 566,552 bids
over TLS was late, and 12 connections were closed for a cancelled record.

What is left, with notices running: the kernel 28%, the auction and JSON 25%, libdeflate 18%, TLS 11%. In real use a record takes three times as long to decrypt as in the loop above, probably because its session has left the cache.
