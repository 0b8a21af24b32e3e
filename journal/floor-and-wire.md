# The floor, and measuring on the real wire

## The problem

`bench` gave each result as a share of a floor, which was Netty answering 204. A C server that does the same took 6.1 µs a request where
that floor took 11.3, so "85–93% of the floor" was about half of what could be had. And exchanges use HTTPS, often with gzip, which
doubled a bidder's cost (17.7 to 37.4 µs at 15,000 a second) and which no command of ours could send.

## The floor

It is one C file that `bench` compiles when it needs it, so the build stays Maven's alone and a machine without a compiler loses one line of
the report. A prebuilt binary for each platform, or keeping the Netty floor as a fallback, would have given two meanings to one figure.

- **epoll, not io_uring.** With 39% bids io_uring gained 1–5%, and many containers forbid it.
- **It serves its sockets once a millisecond.** Waking for each request would make the floor dearer, and us look better.
- **It answers with a bid's bytes as often as the bidders bid** in the same run, since a send of 1,400 bytes costs more than one of 27.
- **It gunzips each request but compresses no answer,** because a bidder may have compressed its creatives beforehand, or leave them plain.

## The generator

Its sockets are its own, for the kernel's arrival times, so TLS had to be an engine over bytes. BoringSSL was already shipped. A request is
compressed and encrypted before the clock is read for its sending, and an answer has the time of the packet that completed its record.

At 10,000 requests a second on a loaded host, libdeflate at level 1 was 26% of the generator's thread and BoringSSL 6%. We rejected compressing
templates beforehand and splicing in the fields that vary: such a stream has stored blocks, which would be cheaper for the bidder to read than
what exchanges send. The first run gave one thread 20,000 requests a second with both, as for plain ones, and 83% were late, in the generator.
It now counts TLS as half a request more, and each 2 KB compressed as a whole one.

## Older builds

The fleet file of f5b803d lacks three things that 346d2d1 requires, so no one file starts both. Rather than keep a dialect for each release,
`--servers` has the other build's own `cluster up` make the folder, stops it, and starts its nodes again under this build's relay. That costs
about 10 s, and knows nothing of versions. Today's audit fails f5b803d, which charged the stated price where it was below the floor.
