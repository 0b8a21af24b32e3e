# A short queue for a lasting overload

[One rule](overload-slope.md) has since replaced the states that this entry describes.

**Today** a lasting excess gets a queue of 4 ms. A thread that can't even refuse it all withholds its no-bids, and bids on the rest (`Shedding`). A passing queue still has [the limit of 45 ms](overload-rule.md).

## The problem

Bids fell faster with the excess than the cost of refusing requires. We had written that a shorter limit buys no bids, and that was wrong. A queue of 45 ms keeps thousands of sockets in use, whose memory leaves the caches. With 9,000 in flight a refusal took 10 µs, of which 87% was in the kernel and spread over every function that touches a socket. A full answer over 256 connections had just taken 12 µs.
So a long queue sustains itself, at a load that a short one could carry.

## How it was measured

`lab/measure/overload` offers one thread with 40,000 campaigns a multiple of its capacity, from two processes, and sends each win once. All runs are on four vCPUs of a 32-vCPU machine whose load was 30 to 85. **Capacity moved between 38,000 and 70,000 a second from step to step**, so only large differences count.

The rig misled us three times.

- It reported bids of 88 to 92 ms as late. Two fifths of the workload's requests allow 100 ms or more. It now sets every `tmax` to 80, and has seen no late bid since.
- Capacity over 256 busy connections included shed answers, and over 96 it left the thread idle. It is now full answers per second of the thread's own CPU.
- It took two answers to one request for one. That hid a bug of ours, which answered each shed request twice, so that none was withheld.

## The length of the queue

The limit was switched in one process, in random order, at 70,000 requests a second and with no withholding.

| Limit | Thousand bids a second, in six steps | Median | Median p99, ms |
|---|---|---|---|
| 45 ms | 5.0, 10.1, 4.5, 7.9, 1.1, 13.1 | 6.5 | 41 |
| 12 ms | 8.6, 3.7, 7.4, 12.3, 0, 9.3 | 8.0 | 18 |
| 6 ms | 7.4, 5.1, 0, 0, 0, 2.2 | 1.1 | 23 |
| 3 ms | 17.9, 13.3, 18.8, 18.0, 0, 11.8 | 15.6 | 3 |

A zero is a step whose queue was already long, and never drained. We can't explain the row for 6 ms except by that and the noise. At 90,000 a second every limit had a median of no bids. We chose 4 ms, which was not itself in this series.
An earlier try at 12 ms, [shorter-queues.patch](shorter-queues.patch), had shown no gain on a noisier machine.

The short limit begins only after 100 ms of turns with over 6 ms and 256 requests, so a pause is worked off as before, and a slow thread with a short queue sheds nothing more. A client that pipelines keeps the long limit, since an earlier prototype lost half of its bids with the short one.

**The cost:** a client that keeps a few hundred connections busy without pause used to get every request served, by waiting. It now gets quick no-bids, and so sends more.

## When refusing fills the thread

| Option | Outcome |
|---|---|
| Refuse all, in order | No bids, and 42 to 71% late, at two and three times capacity |
| [Set an overdue queue aside unread](bug-85-overload-collapse.md), as `3ed93135` did | 16 to 25% of the bids. Wins on those connections waited too, where a kill loses them. Removed, so the queue that one long pause leaves is now refused in order |
| Serve the newest, and leave the rest unread | A prototype kept 76 to 80%, but leaves wins unread as well |
| **Read everything, and withhold the no-bid** | Chosen. The connection is held back all the same, and every win is taken as it comes |

Withholding hides the offered load, so the thread must stop to learn whether it has fallen. It first withholds for 20 ms, which is enough to end a queue that only sustained itself, and then for 3 s at a time.
At first it sent the withheld answers at a fixed pace. In `SheddingTest`'s model that took the time that was left for serving, so the thread was swamped again at a load that it could carry. They now get an eighth of that time.

At first 200 ms of shedding nine tenths made a thread swamped. At 1.3 times capacity a stall was enough for that, and the p99 was worse than the release's. It now waits for 1 s, unless its turns take 80 ms or it was swamped within the last second. These are medians and ranges of six alternating runs, at a load of up to 150.

| At 1.3 times | Bids, % | Late, % | p99, ms |
|---|---|---|---|
| `3ed93135` | 8 (0–37) | 3.2 (0–9.0) | 450 (44–958) |
| Swamped after 200 ms | 67 (34–79) | 2.9 (0–6.5) | 1,182 (10 to over 2,000) |
| **After 1 s** | 76 (51–82) | 0 (0–0.8) | 23 (7–628) |

The last build's capacity was measured a tenth lower than the others', so it was offered that much less.

[Benchmarks](figures-at-0.4.0-beta.1.md#overload) has the other loads. By the bids that remained, a refusal costs a half to two thirds of a full answer on this machine, where an earlier study on a Xeon had 0.375. [The bound](overload-rule.md#the-bound) then leaves at most 70% of the bids at 1.3 times capacity, 40% at 1.6 and none at 2.

## Clients that redial

A client that resets a connection after 80 ms and dials again turns each late answer into a new connection, which costs the thread more than a bid. Over TLS the handshakes limit that. In plain HTTP nothing does, and 20,000 dials a second left about a fifth of the bids, with most answers late. Normal service returned within the first second of a normal load. `3ed93135` was not run with this client.

| Try | Outcome |
|---|---|
| Closes keep up with new connections | Kept. Without it, dead connections filled the cap, and idle connections for wins were dropped to make room |
| A swamped thread takes 48 new connections a turn, from both ends of their line ([slow-adoption.patch](slow-adoption.patch)) | 12 to 21% of the bids, against 6 to 16%. The client prefers its newest connections, which were the ones that waited, and the line filled the cap again. Not kept |
| A short accept queue, so that dials stall | Not built. It would stall wins on new connections as much, and wins come before bids |

## A crowd of handshakes

A handshake took 250 to 480 µs, so 1,100 need about 0.4 CPU-seconds, where a thread that is 90% busy has 0.1 to spare in a second. These runs put the handshakes on the request thread's processor. That is three times the crowd for each thread of the full-size run that shed 24%.

| The handshake thread's nice value | % shed in the first second | Median |
|---|---|---|
| 0 | 80, 8, 50, 22, 53, 41, 72 | 50 |
| **10** | 15, 20, 31, 45, 5, 26, 23 | 23 |
| 19 | 3, 1, 18 | 3 |
| 19, with only 100 new connections | 0, 19, 9 | 9 |

At 19 a full bidder would make about 40 handshakes a second, too few for wins on new connections and for the connections that it retires. So we took 10, and miss the target of 1%.
The newest hello goes first, which could bury a win's under a stream of redials. One that has waited a second now gets every other turn. That is reasoned, and was not seen.

## Cold starts

Cold fleets had answered 15 to 73% late, which [one campaign on an idle machine](bug-85-overload-collapse.md) never reproduced. `--cold` does, with 40,000 campaigns and processors that the load shares. The warm-up stopped 4.4 s after the start, however little of it had run, and the compiler then competed with the traffic.

| The first 2 s, in two starts each | Load | Late % | Shed % | Ready after |
|---|---|---|---|---|
| A limit of 4.4 s | 0.3 | 0.9, 8.1 | 66, 71 | |
| | 0.9 | 31, 33 | 90, 92 | |
| **A limit of 8.5 s** | 0.3 | 0, 0 | 17, 78 | About 9 s |
| | 0.9 | 21, 43 | 62, 87 | |
| The whole rehearsal, and a wait for the compiler, within 25 s | 0.3 | 0, 0 | 1.1, 1.1 | About 19 s |
| | 0.9 | 0, 0 | 49, 51 | |

The builds ran one after another, and we did not separate the rehearsal from the wait. Only the whole warm-up ends the late answers. We still chose 8.5 s, since a fleet is to be ready within 10 s. Here that was time for a ninth of the rehearsal, on a machine whose load had risen to 150. The limit stays at 4.4 s without the optimising compiler, and on a local cluster, whose nodes all start at once on one machine.
