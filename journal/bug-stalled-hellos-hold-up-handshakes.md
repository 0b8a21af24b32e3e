# Stalled TLS hellos shut out half of an exchange's new connections

**Found by** an independent tester, which was a model, in the fix of [bug 58](bug-58-keyless-input-at-a-bidder.md).

**How it showed.** 900 clients a second sent a whole hello and then nothing. Half of 40 honest handshakes did not end in 3 s. None had failed before that fix.

**Cause.** The fix gave handshakes 1,024 places and each 2 s, which admits 512 a second. The newest hello goes first, so one that was passed over was never reached. The rate was written down as a cost, but nobody asked what happens to those above it.

**Fix.** The 1,024 was sized for the worst handshake, which holds 48 KiB. One that has only sent a usual hello holds far less, so those now have 4,096 places. One that has sent part of a message, or over 4 KiB, is counted apart among 512, also if it does so after our reply.
The 2 s fall by 10 ms with each client that is closed, down to 0.5 s, and rise with each that finishes. So a stalling crowd is served at about 8,000 a second (computed). At 900 and at 3,000 a second, none of 40 honest handshakes took over 1 s.

**What was rejected.** A short fixed patience. A large honest pool whose own processor is the bottleneck takes seconds over its replies, and would be closed again and again.

**Test.** `HandshakeCrowdTest.aCrowdThatStallsAfterWholeHellosIsAnsweredWithoutWaitingForPlaces` and `handshakesThatSendMoreAfterOurReplyAreFew`. Both failed before. No unit test covers the falling patience.

**Cost.** More native memory under such a crowd, which was not measured apart from the heap. A crowd that is faster than the bidder's signatures, or than 8,000 a second, still makes some honest hellos wait.
