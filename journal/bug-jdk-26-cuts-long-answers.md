# On JDK 26, a command's answer would end after 60 s

**Found by** a model that read the admin client. It was not seen to happen, as no JDK 26 was at hand.

**How it would show.** A backup, a win log or an export that takes over a minute ends with "the answer broke off", each
time that it is tried. No data is harmed, but a large ledger can't be backed up. The README allows JDK 25 or newer.

**Cause.** `AdminClient` gave each request a time-out of 60 s, meant for the start of the answer. Up to JDK 25 it covers
only that. [JDK-8208693](https://github.com/openjdk/jdk/pull/27469) extends it to the body.

**Fix.** The requests have no time-out of their own. `Vigil.ask` limits the wait for the answer's head, and hangs up after
it. `orTimeout` alone would not do: it completes the future and leaves the connection open, and a node that woke later
would carry the call out. So the time-out is on a copy, and the original is cancelled. `ledger replace` and `vouch` keep
a time-out on the request, as their answers have no body. So do the lab's tools, whose answers are short.

**Test.** `VigilTest` shows that a call hangs up when it is given up in either way, and that a body may outlast the
limit. On JDK 25 the old code would pass these too, so the test guards the fix only on a newer JDK.

**Cost.** None.
