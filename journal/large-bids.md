# A large bid's last byte

## The problem

The deadline held for the `sendmsg`, and the kernel takes far more than it may send at once. [An earlier entry](limits-of-a-deadline.md) argued that nothing could be done about a slow reader.
That was wrong for two cases that a sender can see beforehand, and nobody had reproduced them over a link with delay.

`wire_large_bid_arrives_late` does, with a round trip of 30 ms, packets of 1,500 bytes and a bid of 50 KB. Each row is eight requests, a second apart.

| Case | `tmax` | 76440c80 | Now |
|---|---|---|---|
| A rested connection, whose congestion window is back at 10 segments | 80 ms | 8 bids, in 93 to 104 ms | None late |
| A receive buffer of 4 KB | 200 ms | 8 bids, in 556 to 568 ms | None late |
| A rested connection with time enough | 400 ms | In time | In time, and it still bids |
| A cheaper campaign has a small ad | 80 ms | The large ad, in 94 to 99 ms | It bids in time |

## Options

| Option | Why not |
|---|---|
| State it as an assumption, and advise `tcp_slow_start_after_idle=0` | A new connection still starts at 10 segments, and it does nothing for the receive window |
| Refuse all answers above 14 KB | Most of them have time for one more round trip |
| Hold the answer in memory until the window opens or the deadline passes | It loses the fewest bids. But a bid's money is settled before the next poll, and answers leave in order, so both would need a new state. Not built |
| Read `TCP_INFO` before each bid | One more system call for every bid |
| **Read it only when what is known to be free has been used** | Chosen |

`SendWindow` keeps two lower bounds that no rest can break: the bytes to the right edge of the client's window, which never moves left, and the segments left of the ten that a rested connection gets.
Each send uses some up, so the kernel is asked about every tenth answer, and only for a bid. Beyond those bounds it counts Reno's round trips, and takes them off the deadline that the kernel's timer enforces.

## What we got wrong

The first design only turned such an answer into a 204. But windows grow only when data flows, so one dear campaign with a large ad would have silenced every request that it matched, for ever.
The auction now asks the connection before it takes an ad that brings the answer above 6 KB, and passes over one that can't arrive. A gzipped answer's size is not known by then, so it still became a 204, until [the trial below](#tried-by-another).

The second design guessed 512 bytes for each bid's ids and URLs. A script with 100 imps and ids of 250 characters then got no bid at all, as its bids took twice that, and a guess that was high enough would have cut answers that fit.
So an answer of several bids that may be too long is now written once to learn its size, and loses a quarter of its bids until it fits.

## Costs, and what is left

- An answer above the client's window is refused even if its client reads at once. That window starts at about 64 KB, so a request with very many imps, or a deep pipeline that is read late, gets fewer bids than before.
- Round trips are counted at the shortest that the kernel has seen. The smoothed one includes the client's delayed acknowledgements, which would refuse most large bids.
- A lost packet, a slow link and a pacing queue such as `fq` are left to the network allowance. None was tried.
- The extra system calls were not timed alone.

Three tests sent 100 KB to 2 MB on a new connection. Two now widen the client's window first, since they would otherwise no longer reach the encryption that they test. The third checks that its upload arrived whole, and no longer its echo.

## Tried by another

A model that had not written the fix sent 54 kinds of request over the link of 30 ms: JSON, gzip and protobuf, with ads of 300 bytes to 60 KB, up to 100 imps, pipelines of up to 40, and rested, busy and narrow connections.
76440c80 and the first fix were tried over HTTP, and the last version over HTTPS. Each was run once, on a busy machine. The release was late in 22 of them, and neither later version ever was.

| Case, with a `tmax` of 80 | 76440c80 | The first fix | Now |
|---|---|---|---|
| Gzip, a dear ad of 50 KB that does not compress, and a cheap small one | 5 late bids of 5 | **No bid** | The small ad, 4 times in 5 |
| An ad of 12 KB, which leaves at once | 5 bids | **No bid** | 5 bids |
| An ad of 20 KB, which needs one more round trip | 5 bids, in up to 78 ms | No bid | No bid |
| 100 imps, plain | Late | 15 bids an answer | 17 |
| 100 imps, with gzip | 100 bids an answer | 100 | 100 |
| 40 pipelined requests on a rested connection | 200 bids of 200, in up to 73 ms | 63 | 20, on a busier machine |

Both bold faults came from judging an ad by a bound. Go's HTTP client asks for gzip by default, so the first was the silence that the first design had been dropped for. The bound also counts 2 KB for each click macro.

The bound now only spares work. If it does not fit, the auction reserves the bid, writes the answer, compresses it as the listener would, and takes the bid back if the real size does not fit either.
That is dear, so it is tried only each time that the answer doubles, and no ad is tried that is as large as one that was refused. The funnel also no longer counts a bid that was taken back.

| Option | Why not |
|---|---|
| Judge a gzipped answer by its plain size | It would lose the 100 imps, which compress to 5 KB |
| Run the auction again after a refusal | Floors are converted in place and matches counted, so the request would have to be read again |

The third and last rows are a real cost. Those bids arrived within `tmax`, but only by using the 20 ms that a bid keeps for stalls. A window grows only when it is used, so an ad that never fits at first never bids on that connection.
The second writing was not timed, and no packet was lost.
