# A bidder that is cut off leaves a busy connection's wins unread, and a kill loses them

**Found by** an independent tester, a model.

**The promise.** A win that has arrived whole and can't be committed is kept on the bidder's disk. Only a death before its first write can lose it, and that gap is as short as the hardware allows.

**How it showed.** `stress_outage_leaves_wins_unread.py` repeats it, with no repeats or overload. A bidder was cut off from its brokers. One connection brought it 1,000 new wins a second for 4 s, and it was then killed. Of 3,447 wins that its kernel had acknowledged, 1,331 never reached the win log. They had arrived up to 1.8 s before. Another run lost 1,138 of 3,237. Without the cut none of 3,949 was lost. A drain or a reset of the connection in place of the kill lost none that had arrived.

**Cause.** A connection with 1,024 unanswered requests is not read (`AnswerQueue.MOST_WAITING`). Each win waits 2.5 s for its 503, even when the bidder has long heard no ledger. So in an outage a connection carries only about 400 wins a second, and the rest wait in its socket, where no `*.recent` file has them.

**Relatives.** From the code, a long election or a lost majority does the same, and under overload the wait of 7 s allows only about 150 wins a second. `docs/bidder.md` lists the limit, but the README's known issues lack this loss. [A flood of repeats](bug-repeats-lose-busy-senders-wins.md) has a like effect.

**Options.** The tester suggested spooling a full connection's wins at once. That would answer 503 to a quick sender on a healthy fleet too, and each 503 brings a retry. A higher limit for every connection would multiply the memory that thousands of them can take.

**Fix.** A connection of notices may pass 1,024 while its thread has under 262,144 requests unanswered in all. A flood of repeats may not. The first fix allowed 16,384, which is about 6,500 wins a second in an outage. The limit is now above the 180,000 notices that a shard keeps in memory.

**Tests.** The two `oneConnectionsWinsAreRead` cases of `HttpListenerTest` failed first. The second stopped at about 16,400 wins.

**Cost.** One connection can now fill a bidder's memory for notices, as many always could. A thread keeps up to 15 MB of places for answers afterwards.

**Left open.** Wins still wait unread when memory is full, past about 100,000 a second on one thread in an outage, by calculation, and on a connection that floods with repeats. The listener's `KnownIssuesTest` shows the last. No fix for it was tried: the win can be reached only by reading the repeats ahead of it, and each of those needs a place until the ledger has answered it.
