# A bidder closed connections with no answer

[HAProxy's part](bug-44-haproxy-closes-unanswered.md) is apart.

**Found by** the project's own review, and shown by an independent tester, which was a model.

## A bid that was cancelled over HTTPS

**How it showed.** 15 connections ended with no answer in 150 pauses.

**Cause.** The guard cancelled a send after its records were encrypted. TLS can't skip a sequence number, and BoringSSL can't use one twice.

**Fix.** `Records.takeBack` has the next bytes, usually the 204, sealed under the same numbers with the JDK's ciphers, in as many records. BoringSSL then goes on as if its own had left.
The keys come from BoringSSL's key log for TLS 1.3, and from the master secret for 1.2. `Numbering` counts records and key updates.

Two records under one nonce would give away the key that authenticates them, if both were seen. So this is done only when the kernel took no byte, and only after the `Sealer` has made the first cancelled record again, bit for bit.
That proves its keys and number. If it can't, the connection closes as before.

**What failed.** Spreading a 204 over the records left some empty, and the JDK's client ends the session at an empty record. No order of two records makes the second retract the first, since the first alone must be a whole bid.

**Tests.** `RecordsTest.otherBytesTakeThePlaceOfThoseThatAreTakenBack` on seven suites with key updates, and `ClientSocketTest`. `wire_known41_no_answer` failed first, and this part now passes.

**Still open.** The connection closes if its suite is one of TLS 1.2's with CBC, or if the cancelled send had more records than a 204 has bytes, which takes 432 KiB.

**Cost.** About 200 lines beside BoringSSL that run only after a cancelled send, and a session's secret on the heap. Handshakes call back into Java five times. Not timed.

## A bid that was sent in part

**Cause.** What the socket did not take followed until the deadline, and then the connection was cut. A response that has begun can't become a no-bid. The rest was also sent without the guard.

**Fix.** A bid begins only if the send buffer has room for all of it, and is otherwise a 204. The code for the rest is gone. The room is asked for with `SO_MEMINFO` only when a running count of it is used up.
Linux grows a send buffer only after a send has failed, which no longer happens, so the bidder grows it.

**Tests.** `HttpListenerTest.aClientThatReadsLateGetsWholeResponsesAndThenNoBids` and `aResponseThatNoSocketTakesWholeIsANoBid`, which failed first. They replace two tests that required the cut.
The tester's script had stopped showing this once answers were limited to 1 MiB, since loopback's buffers are larger than that.

**Cost.** A bid of over 1.6 times `net.core.wmem_max` is not sent, unless the buffer is already that large. With the usual 208 KiB that is about 330 KiB.
