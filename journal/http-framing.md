# Our own HTTP framing

**Problem.** An earlier benchmark of servers that only answer 204 put Netty with minimal framing at 132,000 requests a
CPU-second, and with its HTTP codec at 103,000. We took that figure and did not build the codec version again.

**Design.** A request is framed in the array that its thread read into. Only leftover bytes are copied, against a budget for
the thread, so 10,000 idle connections hold no buffers. Six headers are read, and others only on demand. Gzip is undone
only when the body is asked for, so a shed request never pays for it.

**Strict where servers disagree.** Bare line feeds, folded headers, two lengths, and a length with chunking all get 400. A
proxy in front may read those differently, which is how requests are smuggled.

**Checks.** Seeded valid streams, split at random, must frame exactly as Netty's decoder frames them. `FramingFuzzer`
requires that packet boundaries never matter, and that a request which both accept has the same target and body.

| Jazzer 0.30 target | Time | Inputs | Edges | Findings |
|---|---|---|---|---|
| `FramingFuzzer`, with Netty's decoder instrumented too | 20 minutes | 4.4 M | 1,419 | None |
| `NoticeFuzzer`: URLs, tokens and prices | 20 minutes | 23.8 M | 185 | None |

The notice fuzzer can't forge a signature, so it reaches a token's fields only through three genuine tokens.

**A bid behind a notice.** Answers keep their order, and a notice takes a trip to the ledger. Stopping at each notice would
make pipelined notices serial. Bidding at once would hold reserved money in a queue, past its deadline. So notices run
together, and a bid request waits unparsed, keeping its age, until it is first.
