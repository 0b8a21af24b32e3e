# The freeze between the last check and the write

The linked send was replaced by [a guard that costs nothing for each send](free-guard.md).

**Problem.** A bidder checks the deadline and then writes. If it is stopped in between, the bid leaves late. No check in
user space can close that gap.

**Options.**

| Option | Outcome |
|---|---|
| Plain write | Kept for kernels without io_uring. Measured below |
| Netty's io_uring transport | Not built. It has no linked operations and submits when its loop next turns |
| A timer for each send: arm it, then link the send behind its removal | Not built. A timer armed for the past fires a moment later, so the removal can win. Safety needs a look at the clock between arming and sending, which makes two system calls a bid |
| Batching a turn's sends | Not built. It saves only the entry to the kernel, and each bid's money would wait on a callback |
| **One standing timer a thread, moved by each send** | Chosen |

The send is linked behind `TIMEOUT_REMOVE` with the update flag, which fails if the timer has fired and otherwise re-arms it.
The timer is never later than the deadline or 20 ms ahead, so the next bid can almost always use it as it stands. That is
one system call a bid, and its result is known at once. The ring is `DEFER_TASKRUN`, so both steps run inside that call. If
the timer fired but the deadline has not passed, the send is tried again behind a new one.

**Measurement.** Two real bidder processes with one thread each, one with `kernel_guard: false`, ran side by side on one
cluster. [late-bids-probe.c](late-bids-probe.c) kept 16 requests in flight to each, stopped it 5,000 times for 25 ms, and
read the kernel's receive time of each answer. The deadline was 10 ms, and `tmax` 20 ms. Linux 6.18, 32 cores, shared, at a
load average of 50 to 130.

| | Bids | No-bids | Bids past the deadline | Slowest bid |
|---|---|---|---|---|
| Plain write | 929,228 | 96,074 | 37, all past `tmax` too | 36.6 ms |
| Linked send | 861,374 | 94,294 | 0 | 9.9 ms |

The no-bids are mostly the requests that waited out a freeze, 16 each time, so this also tests how requests are dated.

**Cost.** `wrk -t1 -c64 -d4s` against both at once, with a tiny request and a bid for nearly every one. Process CPU in µs a request:

| Run | 1 | 2 | 3 | 4 | 5 | 6 | Median |
|---|---|---|---|---|---|---|---|
| Plain write | 14.6 | 11.8 | 11.3 | 8.7 | 14.2 | 13.3 | 12.5 |
| Linked send | 15.9 | 14.2 | 11.3 | 12.8 | 13.3 | 14.7 | 13.7 |

So about 1.3 µs a bid, or 10% of this cheapest case, with a range from −0.9 to 4.1 µs. No-bids do not pay it. Runs taken in
turn, not at once, ranged from 13 to 49 µs on this busy machine and showed nothing. It is the default.

**TLS.** The ciphertext is sent the same way. A cancelled record can't be skipped, so the
connection closes. The first version refused any bid while bytes were unflushed, and so gave no-bids at random to a request
that arrived with the end of its handshake, behind the session ticket. It now flushes first. The freeze run was not repeated over TLS.

**Partial sends.** What the socket does not take goes out through Netty, and the connection is closed if any is left at the
deadline. Closing at once would be stricter, but would make a response larger than the socket's buffer unsendable.

## The three late bids on starved hosts

Three guarded bids had been late, by 1.7, 2.4 and 21 ms past `tmax`. We had guessed at paused virtual processors. The other suspects were the kernel's scheduler
taking the processor between the timer's check and the send, and a request dated too new. Two runs on Linux 7.3 with `preempt=none` told them apart.

| Run | Bids | Past the deadline |
|---|---|---|
| A real-time thread takes the request thread's processor 1,500 times for 25 ms; deadline 10 ms | 656,587 | 0. `perf` saw no switch inside a send |
| No interference of ours, a load average of 40 to 60 on 32 cores; deadline 2 ms, to make small stalls show | 2,803,594 | 3, by 3.7, 5.8 and 6.2 ms |

For the second run the bidder logged each send that began in time and returned late. Each of the three has such a line, at the same millisecond, with 3.8, 6.2 and 6.9 ms. So the
requests were dated correctly, and the time went inside the send. `perf` recorded every context switch of that thread, and has none during those stalls: the guest believed
that the thread was running. That leaves the host taking the virtual processor, or the guest spending milliseconds in interrupts, and the guest's steal time did rise. This shows the mechanism, but
the three old runs left nothing to check it against. The log line stays, so the next one can be checked. It overstates: the other 168 lines were for bids that had left before the thread lost its processor.

No margin closes the gap, since hosts have paused a processor for 134 ms. But a stall now has to be three times as long: bids stay 20 ms short of the deadline, on top of the 10 ms allowance.
It costs only bids that have already waited 50 ms. Short deadlines get no margin, as it would take most of their time.

**What remains** is in [docs/bidder.md](../docs/bidder.md#deadlines).
