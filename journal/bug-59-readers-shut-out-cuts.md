# A read token, or a crowd with none, shut out cuts and stops

**Found by** an independent tester, which was a model.

**How it showed.** A `read` token began a write on every connection that the port keeps, took its 403 and sent no body. No cut, stop or health check got in for as long as it liked.
And 2,568 idle connections closed that of a cut which had connected just before them.

**Cause.** Any valid token kept its connection's place, before its role was checked and until its body had been skipped, with no time limit. At the limit the oldest keyless connection went, whoever had caused the crowd.

**Fix.**

- A place is kept only after the role is checked, and only until the call is answered. After that the idle limit applies.
- Reads keep at most a third of the port for `read` tokens and a third for the others. They count until the call ends, since a client can hang up and leave its call waiting in a lane.
  There are two shares, and two sets of the small lanes, because our own commands read `/v1/nodes` before they cut.
- The host with the most keyless connections loses one, if it has many. Without that condition an operator with three connections would lose to a crowd with one each. Connections that came before a rush are spared for 10 s, up to a quarter of the port.
- The port has one thread, and a flood of empty lines or one-byte chunks could fill it. `InputPace` charges each connection without an editing token for its reads, bytes, chunks and requests, and pauses it past its share of a quarter of the thread.
  Netty's decoders ask for more input even with auto-read off, so the pause must also swallow those requests. A closed connection must leave the count of paused ones at once, or the pauses grow without limit.
  That alone failed against 1,000 connections that pipelined requests and came back when closed. Each was served 32 answers before it paid, the kernel's queue filled, and a cut waited 2.4 s to be accepted.
  Now a paused connection's next request waits too, it gets one read a pass, and a pass accepts up to 256. The cut's median fell to 0.02 s. Under five kinds of flood on a busy machine, no cut or health check took over 0.8 s.
  The size of a pass was first fixed when the port opened. `OpenFilesTest` lowers the limit on files later, and showed that a pass could then take the last file, so each pass now asks anew.
- `/metrics` needs no token and takes the books' lock. Callers now share one scrape, with a rest between two.

**What was rejected.** Closing the newest connection lets a crowd hold the port shut. Slowing `accept` to give each connection a least age overflows the kernel's backlog, which costs quick callers a second.

**Still open.** Until it sends its token, a caller at the crowd's own address can't be told from it. A crowd there that keeps opening three quarters of the port's limit within one handshake still closes it.
TLS handshakes on the admin and link ports still run on those ports' one thread, and a flood of new ones was not tried. A test that counted the links' thread's garbage for each hello could not show it: BoringSSL does the work natively, and the thread made only 8 KB.

**Test.** `LimitsTest.aReadTokenCannotFillThePort`, `ConnectionLimitTest`, `WebServerTest.inputWithNoKeyIsHeldToItsShareOfTheThread` and `SharedScrapeTest`.

**Cost.** Callers with no token or a `read` one get about 2,000 calls a second from a port between them, by the pace's own figures. A scrape that follows another at once waits up to 0.2 s.

`ConnectionLimitTest` has a test that is expected to fail for a crowd at the caller's own address, or at hundreds. Until its handshake ends, nothing tells the caller from the crowd, so any rule for whom to drop can pick it.
