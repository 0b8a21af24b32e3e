# Clients with no key killed a bidder, or stopped its bids

**Found by** independent testers, which were models.

**How it showed.** In three ways:

- About 400 uploads that followed `Connection: close` ran a bidder with 256 MB out of heap.
- 300 connections that sent only empty lines left every bid request on the others without a bid, and late.
- 12,000 unfinished TLS hellos took 500 MiB of native memory.

**Cause.** Each limit counted something that the client could avoid. Memory was counted until the output ended, though input was still read. The ration counted finished requests. Handshakes were limited only in time.

**Fix.**

- A connection's memory counts until it is cut. And once nobody can be answered, an unfinished body of over 16 KiB is dropped as it comes, since only a notice still matters and its head says all.
  Counting alone, which was the first idea, is not enough: an evicted connection is still read to its end, and its buffer would grow again from what the kernel holds.
- Every read that serves no bid request and is not under a head with a key costs the ration one request for each 512 bytes. A connection that has sent more than a head's worth without a key is set aside like one of notices.
  That covers empty lines, one-byte chunks, keyless uploads and the skipped body after a 413, also on a connection that once showed a key.
  Refusing a run of empty lines was rejected, because it would lose any notice behind them and leave the other forms.
- At most 1,024 handshakes are under way, and other hellos wait in the kernel. Half-sent hellos are closed first. A client that has had our reply is closed only after 2 s.
  Closing simply the oldest would let cheap half hellos end every honest handshake within its round trip.

**Test.** `KeylessInputTest`, and `HandshakeCrowdTest.unfinishedHellosAreFewAndCloseNoHandshakeThatIsUnderWay`.

**Cost.** A request that spans reads has its key checked once more. At 150 ms a round trip, a bidder finishes at most about 6,800 handshakes a second, and clients that send whole hellos and stall can lower that to 500.
A bid request of over 16 KiB that can no longer be answered may be counted as malformed.

## Two tests that misled

`ListenerRig` made the gap between a request's packets with one `parkNanos`, which returns at once if the thread has a permit left over. So `aRequestWhosePacketsArriveApartIsAsOldAsTheFirst` failed now and then. It now parks until the time has passed.

`DeadlineGuardTest` skipped itself when the product's own `IoUring.open()` failed, so a broken guard passed. It now asks the kernel itself.
