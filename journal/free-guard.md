# A deadline guard that costs nothing for each send

**Today** a bid is a plain `sendmsg` whose header is always the same memory. One io_uring timer for each thread is set for no later than the deadline, and is linked to a read of
`/dev/zero` into that header's count of buffers. Linux runs the read before the thread next leaves the kernel, so a thread that was frozen past the deadline sends nothing.

The timer now zeroes the buffer's length instead, so that [Linux AIO can serve too](bug-43-pause-without-io-uring.md).

## The problem

[The linked send](late-bids.md) took every bid through io_uring, with an update of the timer: 3,300 cycles a request, where one look at the clock would be 40.

## Result

| | Cycles a request, by `profile` |
|---|---|
| The linked send | 3,300 |
| Now, with the call of `sendmsg` itself, which the old figure left out | 1,000 |

By `duel`, the build with this guard, calls that stay in Java's state and no garbage in routing took 0.964 (0.950–0.978) of the request thread of the one before.
[late-bids-probe.c](late-bids-probe.c) froze a bidder 2,000 times for 25 ms with a deadline of 10 ms, at a load average of over 150 on 32 processors. None of 233,173 bids was late, and the slowest took 9.1 ms.

## Details that matter

- No manual promises when the linked read runs, and it has been seen only on Linux 7.3. So each thread freezes itself once at start-up and tries to send. If the byte gets through, the bidder falls back to a last look
  at the clock and says so. Our first self-test could pass without testing anything, when a cold thread missed the deadline before its last check. It now repeats with more time until the freeze has happened.
- A timer that fires wakes the thread, which at a light load would add half as many wake-ups again. So it is set 35 ms ahead and replaced once it is within a turn of firing.
- A send that is emptied by an older timer returns 0, and is tried again after a new look at the clock.
