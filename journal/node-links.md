# Links between nodes

## The problem

Bidders, brokers and ledger nodes trade small messages every 100-200 ms, and pages of campaigns of several megabytes. A permit lasts
1.5 s, so each second that a link stays dead after a partition heals is a second with no bids. Peers must prove that they belong to the fleet.

## Options

Only the last was built, so the first two have no numbers.

- **gRPC**, which Ratis already brings. It would put HTTP/2, protobuf and a thread pool in every bidder to carry bytes that are already
  encoded, and its reconnection backs off by default.
- **Plain TCP with keep-alive.** During a cut the kernel doubles its retransmission timer, so after a minute's cut a connection can sit
  idle for most of another minute.
- **Length-prefixed frames in TLS 1.3 on Netty**, with heartbeats. The protocol sends running totals, so a lost message costs nothing. That lets the
  link be simple: it keeps nothing across connections, drops a frame when 16 MB are queued, and closes on any doubt.

## Details that mattered

- A link silent for about 3 s is closed and dialled again. Each attempt gets 800 ms, less than the kernel's first SYN repeat, so dialling
  never backs off. After a 15 s cut on a local four-region cluster, the cut-off broker's links were up 0.2-0.4 s after the heal, and its bidder was ready
  after 0.8 s. That is through the relay, which accepts connections during a cut. A real network adds up to one attempt, about 1 s.
- Silence is counted in the watcher's own ticks, not by the clock. Netty's `IdleStateHandler` compares times, so a process that had been frozen
  could blame its peers on waking.
- In TLS 1.3 the client finishes its handshake before the server has judged its certificate. So a client reports a link as open only on the server's
  first heartbeat. Otherwise a node with a wrong certificate would flap between up and down.
- Netty logs an exception from a handler and carries on. In a broker that could mean lending from half-changed accounts, so an exception from the
  broker's logic ends the process. A frame that cannot be decoded only closes its link.

## The JDK's TLS was the wrong first choice

Links began on the JDK's TLS, on the guess that a few small messages a second could not matter. But a new node first reads all campaigns, about 35 MB for 40,000, and the JDK's AES-GCM uses the
processor's instructions only in code from the optimising compiler. On two cores, where the local cluster turns that compiler off, the demo collapsed: stack dumps showed the links' thread in GHASH, at an estimated
10 MB/s, while links timed out and began again. Links now use BoringSSL, which is fast from the first byte.

## Fuzzing

Jazzer ran the message reader for 20 minutes (77.5 M inputs), checking that each input is refused as malformed or survives being encoded and read again. It found nothing. It did not drive the broker's logic with what it read.

The status frame reader, on the same links, failed within seconds: it summed two counts under one name, the sum could overflow, and the next node then refused the frame as malformed. A repeated name is now refused at once. After that, 20 minutes (66.7 M inputs of up to 4 KB) found nothing.

## One certificate for all roles

Links check that a certificate is from the fleet's authority, and not its host name or role. Bidders are unlisted and are reached through relays and tunnels, so names would
have to be kept in step for little gain. The cost is real: the key from a bidder, which faces the internet, also admits its holder to the Raft port. Putting the role in
the certificate would close that, and is not done.
