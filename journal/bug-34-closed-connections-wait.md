# Closed connections filled the bid port while wins waited

**Found by** an independent tester, which was a model.

**How it showed.** With memory full of wins, 632 connections of senders that had left stayed open, and the port accepted no more.

**Cause.** A connection that had brought a notice was set aside before each read, even when only its end was waiting.

**Fix.** It is set aside only if bytes wait, or under TLS more than two alerts. The first try watched such connections for a hang-up. It failed under TLS, where a client sends its alert and waits before it closes. A sender that leaves a further win unread in its socket still keeps its place until there is room.

**Tests.** `HttpListenerTest.clientsThatLeaveWhileRequestsMustWaitKeepNoPlace`.

**Cost.** One `ioctl` for each such read, only while memory is full.
