# A client that was cut while its window was closed waited two minutes

**Found by** a whole CI run on a loaded machine.

**How it showed.** `KeylessInputTest.uploadsAfterTheLastAnswerAreNotKept` hung for 116 s in a client's write.

**Cause.** The test was right. A cut shuts the socket down, reads what has arrived and closes it, and counts on Linux to reset a client that sends more. But a client whose window had closed can't send more.
After the shutdown Linux announces no new window, and the close finds nothing unread, so it sends no reset either. The client probes until the orphan has expired. Only a slow machine left the upload unread for the 2 s of lingering.
Twenty lines of Python on bare sockets showed the same hang.

**Fix.** A socket that is shut down with 16 KiB or more unread is still read to its end, and then closed with a reset. That holds for every cut: lingering, eviction, the idle limit, the limit on connections and a stop.
The first version also reset sockets with answers still in the kernel, which `aResponseIsCutShortAtItsDeadline` caught. Those close as before, so a client that neither reads nor can write may still wait.

**Test.** `ConnectionEndTest.aSenderThatWaitsAtAClosedWindowHearsOfTheEnd`.

**Cost.** One system call for each cut. An answer that the network loses on its way to such a client is not sent again.
