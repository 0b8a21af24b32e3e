# Dating a request

Requests are still dated this way, now in [our own loop](request-loop.md). For bytes that a sender had to keep, see [bug 41](bug-41-closed-window.md). For shedding, see [overload-rule.md](overload-rule.md).

**Problem.** After a pause, socket buffers and the accept queue hold old requests. Timed from the read, each would get a
bid long after its deadline.

**Options.** Only the last was built. The others fell on reasoning, not on measurement.

| Option | Why not |
|---|---|
| The kernel's receive time (`SO_TIMESTAMPNS`) | On TCP it is the time of the *last* segment read, so an old request with a fresh one pipelined behind it looks fresh: wrong in the unsafe direction. It is wall time. Netty has no such read, so we would own the read path |
| `TCP_INFO`'s time since the last data | The same fault, a system call for each read, and 4 ms steps |
| The time of the previous read on that socket | Safe, but a request on a connection idle for a minute is a minute old |
| A watchdog that notices pauses | Misses an event loop that is merely behind, which is the overload case |
| **The last poll that proved the socket empty** | Chosen. It can only overstate an age, covers pauses and queues alike, and works on epoll and NIO |

**How.** Netty calls its `SelectStrategy` at the start of each turn. Ours reads the clock and then polls without blocking.
If nothing is ready, every socket was empty at that time. If something is, it arrived after the previous poll. A 2 ms
timer keeps a sleeping loop's answer fresh.

The first plan was to run the loop by hand and time whole turns. That overstates by two ticks, not one, and it rests on
every turn polling, which Netty does not promise when a task arrives as it decides whether to block.

**Where "polled means empty" is false**, each found by asking what a poll can miss:

- A new connection was in the accept queue, where no worker polls. It carries the accept loop's time until its worker has polled it.
- The accept loop takes 16 connections a turn by default, and a poll reports 4,096 sockets. Both limits are raised.
  That was not enough, and a fault run on a starved machine showed it: 23 bids left up to 20 ms past `tmax` while the
  generator was opening its connections. On epoll, Netty ends a turn when a read "did not fill its buffer", which for an
  accept is always. So the loop took one connection a turn, and the third and later ones in a queue were dated from after
  they had come. That check is now off, and a test holds 40 connections in the queue past their deadline.
- A large read may leave bytes behind, in the socket or at a sender whose window closed. After a read of 48 KiB, the socket
  keeps its old time for another turn. A first idea, 32 KiB with several requests in it, would have aged a client that
  pipelines 16 requests at a time for ever.
- A connection that is not being read, for back pressure, keeps its old time.

**Cost.** One more `epoll_wait` before each sleep, and 500 wake-ups a second on an idle loop. The latency histogram
overstates by up to a tick.

**Shedding uses the same clock.** A request that has waited over half its exchange's usual time gets a no-bid unparsed.
That needs no estimate of capacity: the loop serves in full for as long as it can afford to. It applies only when the last
two turns saw 64 requests. Without that, a lone request with a long `tmax` would be shed after any hiccup.

A second rule, by the length of a turn, came later: see [socket-rounds.md](socket-rounds.md#shedding-by-the-length-of-a-turn).

**A limit of the first rule.** It assumes that answering faster shortens the queue. A closed-loop client refills it at once, so when
one pass over the busy connections takes over 35 ms, nearly everything is shed. `wrk` against one thread, on a machine
oversubscribed eightfold: with 64 connections 99% of answers were bids, with 2,000 (a pass of 150 ms, past any usual deadline)
0.3%, and with 64 again 98%. Open-loop load agrees. At 130% of capacity the bidder made 11% more bids than at 100%. At 300% it could not even
read and refuse all requests, so a pass over 5,000 connections took about 60 ms and bids fell to 2% of the peak. It was normal
again a second after the end. Serving some fresh requests first would keep bids flowing there; that was not built.
