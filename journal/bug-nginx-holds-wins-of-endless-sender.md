# nginx held a sender's wins for as long as it kept sending

**Found by** a reviewer of 71884bf5, which was a model.

**How it showed.** A connection reached `keepalive_time`. Its sender ignored `Connection: close` and went on with a win every 5 ms. None of the wins behind the last answer reached a bidder in 20 s.

**Cause.** `resend_rest` read until the sender had been quiet for 100 ms, and only then sent anything on. From reading, a reload or a stop did the same, and the worker never left.

**Fix.** After 5 s it shuts the socket down, reads what the kernel has taken, and sends all of it on. The sender's next bytes draw a reset.

**Test.** `HastySendersTest.nginxPassesOnTheWinsOfASenderThatIgnoresTheEndOfItsConnection`, which failed first.

**Cost.** Such wins come up to 5 s late. Those on their way at the cut are lost if their sender never retries, as at any close.
