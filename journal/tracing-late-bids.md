# When did a late bid leave its machine?

## The problem

Three of four [runs at full size](where-the-time-goes.md) had one late bid in 100 million, and nobody could say whose delay it was. Packet times were kept for one connection in 16 of one bidder in 20, and only over plain HTTP.
A tester, which was a model, had also seen 11 bids come 0.02 to 15 ms late under short deadlines, on a machine whose generators were starved too.

## The tracer

The generator calls a bid late if the kernel's receive stamp of its last byte is more than `tmax` after the request's write returned. So its own stalls make no bid late. It now names each such bid, with its ports, its times and its sizes on the wire.
Each bidders' machine captures 40 bytes of headers of every packet with a payload on its bid ports, in files of two seconds. `fleet audit` has tcpdump filter the few files of a late bid's time by its port.
An answer acknowledges its request's last byte, so the two sizes find the exchange without a look at any payload, over HTTPS too.

| Option | Why not |
|---|---|
| Have the bidder ask the kernel for a stamp of each send | It costs every bid a system call, and the bidder would be its own witness |
| A ring of packets in memory, saved when a bid is late | A generator on another machine would have to tell it in time |
| One file for the run | Each lookup would read gigabytes |
| Keep the old sample beside it, for the `inside` columns | A second capture, and still none over HTTPS. The sample is now cut from the one capture, and tells bids from notices by size |

| Cost, in one run of 3 million exchanges on loopback, at 69,000 a second | |
|---|---|
| tcpdump | 0.03 cores, and no drop |
| The kernel's copies, which count as the senders' time and not tcpdump's | 1.7 µs a request, from 12.8 to 14.4 |
| Disk | 152 bytes a request |
| One lookup; the sample | 0.07 s; 0.7 s |

In a rehearsal over HTTPS we froze the router 25 times for 250 ms. All 1,753 late bids belonged to the one generator behind it, and the 317 that were looked up had all left in time. The generator on its bidder's machine had none.

On loopback, a packet's time in the capture is also its receive stamp. So a late bid of `main-job.json` can hardly have been held by a network, unless it was sent twice. We expect the verdict `LEFT LATE` there, and the bidder's warning of a stalled send beside it.

## One starved machine

[The probe](tracing-late-bids-starve.py) gives a bidder one processor and its client another, keeps 32 requests in flight with a `tmax` of 20 and an allowance of 10, and times every bid from its request's packet to its own last packet.
Stalls last 0.6 to 1.4 times the deadline. Old and new builds ran alternately three times, twice over HTTP and once over HTTPS, on Linux 7.3 with `preempt=none`. The capture dropped nothing.

| What starves it | Past the deadline, before | After | Requests with a bid, before | After |
|---|---|---|---|---|
| Nothing | 0 of 876,365 | 0 of 859,434 | 99.98% | 99.97% |
| Three busy loops | 1 of 888,617 | 0 of 806,118 | 99.6% | 98.9% |
| A real-time thief | 18 of 1,421,241 | 0 of 1,186,704 | 94.2% | 92.0% |
| The same, with ads of 40 KB | 8 of 237,208 | 0 of 232,491 | 79.9% | 78.6% |
| `SIGSTOP` | 17 of 1,236,800 | 0 of 1,221,857 | 93.4% | 92.2% |
| A quota of a tenth of a processor | 9 of 45,620 | 0 of 54,419 | 42.9% | 45.5% |

It found two bugs: [bids with no margin](bug-bid-without-a-margin.md), which are those of the table, and [a TLS ticket that no window counted](bug-ticket-outside-the-window.md).
No bid of the table came past `tmax`, and none was later than its send takes. So the dating of requests, the rounds of sends and the kernel's timer all held. With the margin, none of 143,848 bids was late at a `tmax` of 60, nor any of 2.4 million at 13.

## What we did not show

- **A stall inside the send.** The host withheld under 0.5% of this processor, and a guest can't order a pause. The tester's 0.02 ms fits the missing margin. Its 15 ms, and the one bid in 100 million, are still only taken for such a stall.
- **A kernel that preempts system calls,** where a busy neighbour could cause that stall. The setting belongs to the whole machine, which was shared.
- **The bidder's warning is weak evidence alone.** It came 700 to 1,300 times in runs with no late bid, presumably as the thread lost its processor on its way out of the call.

## A client that neither reads nor acknowledges

An answer above the congestion window waits for acknowledgements, and the bidder [counts a round trip](large-bids.md) for each flight. But Linux delays them by 40 ms once unread bytes would shrink its window.
With `gso_max_segs 1` on loopback, ads of 40 to 60 KB and a client that read after 100 ms or more, the last packets left up to 51 ms after the request. The capture shows the client's acknowledgements stop, and the bidder send the rest as soon as TCP let it.
That client could not have read the bid in time anyway. It did not happen on plain loopback, with `tso off`, or over a tunnel of 2 ms with ads of 10 to 55 KB and three sizes of buffer.

Counting 40 ms for each flight would silence every ad above 14 KB under short deadlines, since a window grows only when it is used, and other systems may delay for longer. We left it.
With that setting, one connection also closed unanswered on an ad of 60 KB. We suspect that such small buffers cost the kernel more than `ClientSocket.costOf` allows, so that the send was cut short, but did not trace it.

## Wrong guesses

- We first told bids from no-bids by a size of 300 bytes, and a fourth pair of runs, over HTTPS, showed "bids" of 467 bytes up to 22 ms late in both builds. They were no-bids that carried a session's ticket. That pair was run again with 600.
- The sample first took a handshake on a port that was used again for a bid of 257 ms. It now starts afresh when a client's bytes follow no others.
