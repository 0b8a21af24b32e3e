# Bug 70: a log that nobody read hung a bidder, which still said that it was ready

**Found by** an independent tester, which was a model, with `review_blocked_log_hangs_bidder`.

**How it showed.** With its output a full pipe, one line stopped a bidder for good. No win was answered or spooled, every check passed, and SIGTERM was ignored.

**Cause.** The logger writes on the caller's thread, and the links' thread logs. The checks read flags which that thread had last written, and the drain logged before it armed its limit.

**Fix.** In every role, standard error goes through `LogQueue`, which holds 1 MiB and drops the rest. Replacing the stream, and not the logger, also covers libraries that print. An exit waits a second at most for the last lines.
Apart from that, the links' thread beats once a second, and every check fails while the beat is over 5 s old, whatever has stuck it.

**Tests.** `LogQueueTest`, `NodeTest.isNotReadyWhileTheThreadOfItsLinksIsStuck`, which timed out first, and the script.

**Cost.** A thread, and a wake-up each second. A killed node may lose the lines of its last moment.
