# A request thread that dies of an `Error` leaves its bidder half alive

**Found by** a model that read the journal for faults that it admitted.

**How it would show.** The bidder stays unready for ever, and still gives that thread new connections. No trigger is known.

**Cause.** The listener's threads had no handler for what they did not catch, unlike a node's other vital threads.

**Fix.** `HttpListener.onDeath` reports the death of a worker, a handshake loop or the acceptor. The bidder then crashes, and its unit restarts it.

**Rejected.** Replacing the thread, whose reservations could be in any state. A drain would wait 25 s for its connections.

**On the way.** The new test hung in its clean-up, since `drain` waited for the dead worker for ever. It no longer does.

**Test.** `HttpListenerTest.theDeathOfAThreadIsReported`. The crash of a real bidder was not run, for want of a trigger.

**Cost.** A restart, as after a kill.
