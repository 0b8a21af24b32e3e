# Fewer wake-ups in ledger nodes and brokers

## What holds today

| Thread of a ledger node | Wakes for |
|---|---|
| `raft` | Each Raft message. It runs the leader's appenders, takes a follower's entries, and does the network I/O of both |
| Ratis's log writer, its pool, its applier and its leader | Each entry |
| `leader` | Each entry that it makes, ten a second unless much is waiting. Admins' edits go in those entries when they come in a stream |
| `links` | Each vote on a follower. On a leader it takes turns of 20 ms |
| `web` | Each request, or in turns of 10 ms while 32 calls are under way |

A broker has one thread, which takes turns of 25 ms. It asks for votes every 250 ms while all are for a full permit, and otherwise every 150 ms.
The packages on these paths are compiled at a tenth of the JVM's usual thresholds. The figures below were taken at a fiftieth, which proved [too low](#thresholds-that-were-too-low).

## The problem, and the bound

In `bench` the ledger and the brokers took 1.1 of 4.2 cores on a quiet machine. Their bound is about 0.12: 750 wake-ups a second at 60 µs,
the syncs, and 65 ns for each notice on each replica. Each thread's time and wake-ups were read from `/proc` over the last 23 s of `bench`'s load.
A wake-up cost 300-800 µs, not 60, because its code was out of the caches and had not reached the optimising compiler.

All figures here are single runs on a shared 32-vCPU machine with load averages of 30 to 170, where `8187283` took 1.5 cores and not 1.1.
Counts of wake-ups are reliable, and times are good to about 20%. JVM options were compared within one run, by giving each of
the four followers its own, since followers do the same work. Each cell is millicores / wake-ups a second.

| | Follower, `8187283` | Now | Leader, `8187283` | Now |
|---|---|---|---|---|
| gRPC, appenders, their timers and probes | 38 / 69 | 10 / 24 | 91 / 314 | 26 / 53 |
| Ratis's log writer, pool and leader | 15 / 60 | 8 / 49 | 18 / 108 | 11 / 75 |
| Links | 23 / 48 | 9 / 27 | 39 / 132 | 23 / 86 |
| The funnels | 11 / 1 | 6 / 1 | 10 / 2 | 6 / 1 |
| Tickers | 8 / 44 | 3 / 13 | 8 / 47 | 4 / 22 |
| The collector | 17 / 15 | 2 / 0 | 21 / 19 | 4 / 2 |
| The compilers | 37 / 35 | 28 / 20 | 56 / 44 | 29 / 26 |
| Applying | 47 / 13 | 34 / 13 | 50 / 19 | 35 / 16 |
| The leader's thread, mostly the pacer | | | 77 / 100 | 50-71 / 13 |
| All | 197 / 295 | 104 / 160 | 373 / 792 | 186-212 / 303 |

A broker went from 84 / 114 to about 40 / 52. "Now" includes the flat leases and books, and entries 100 ms apart, not 80.

## Raft on one thread

Ratis's gRPC transport woke four appender threads for each entry, a timer twice for each append, and gRPC's pool for each message at both ends.

| Option | Verdict |
|---|---|
| Ratis's settings | None removes a hand-off |
| Raft over our own links | It would save about 20 millicores more, by estimate. But a fleet upgrades one replica at a time, so gRPC would have had to stay beside it |
| **Our own appender on gRPC, with callbacks on the network thread** | Chosen. The wire format is unchanged |

Ratis still elects, stores and decides what is committed. The appender tells it only what a follower has acknowledged. We had already overridden
most of the old appender's timing, and owning it made three things simpler:

- After a refusal it cancels the call, which drops the appends on their way. The old one had to wait for each to be refused.
- A heartbeat names the last entry that the follower is known to have, so it can carry the commit index while entries are on their way.
- Both connections to each peer are open before an election, so a new leader no longer holds back its first heartbeat.

The Raft thread must never wait. Old entries are read, and snapshots sent, on other threads. A follower takes heartbeats off it, since they come
while a snapshot keeps the shard locked. A leader keeps less unacknowledged than a follower will queue for its disk.

Idle replicas used to probe each other every 2 s, which cost a follower about 10 millicores. They now do every 10 s, and at once when a link breaks.
Ratis's own metrics are replaced by ones that do nothing. That went in with other changes, so its gain is not known.

## Turns

A thread that naps after each burst of work, and then waits for the next packet, wakes about as often as before at 50 events a second. So a turn is a
fixed period, and the thread polls its sockets without waiting. That took a broker from 77 wake-ups a second to 40, and makes the count independent
of its bidders. A follower has fewer events than turns, so it takes none.

Work from another thread starts a turn at once, and a transfer of 64 KB suspends turns, so that definitions and downloads are not slowed. The price is latency:
the median win's acknowledgement went from 239 to 270 ms with the brokers' turns, before entries were spaced further apart.

## Votes

Asking every 250 ms saves two votes in five. It leaves a permit with about 1 s at its lowest, against the 0.75 s at which a bidder looks for another broker.
A stream of edits shortens permits by another 0.4 s, so the broker goes back to 150 ms as soon as any vote is short, held, late or without a leader.
The 2 s of a cut rest on the permit's 1.5 s, which is unchanged. Asking only the nearest majority was rejected on paper: noticing that one of the three is lost, and
asking the others, would use up the whole margin.

## The compiler

Code that runs ten times a second reaches the optimising compiler after eight minutes, and until then runs in a form that profiles itself.

| Followers in one run | Links | gRPC | Applying | Compilers |
|---|---|---|---|---|
| Defaults, `8187283` | 23 | 31 | 49 | 35 |
| Thresholds at a tenth | 12 | 17 | 41 | 60 |
| C1 alone, at a tenth | 18 | 21 | 56 | 1 |

We had guessed that C1 would be as good for code that mostly misses the caches. It is half as dear again, so it would be cheapest only in a short benchmark.
A fiftieth moves most of the compiling into the first 45 s.

| Followers in one run, today's code | Millicores in `bench` | CPU seconds up to the start of the load |
|---|---|---|
| Defaults | 151 | 13 |
| A fiftieth, for all code | 102 | 28 |
| **A fiftieth, for our code, Ratis, Netty and the JDK's locks and sockets** | 102, 107 | 21, 24 |

So the setting is not free: a ledger node spends about 9 s more CPU on its start, and a broker 4 s, which the saving repays in about three minutes. A node that runs
for hours gains nothing from it. It is left out where only C1 runs, as on two processors. A two-hundredth was no better, and nor were less inlining or no speculation.
The ahead-of-time cache was not tried, because it needs a training run of a whole cluster for each build.

G1's refinement threads woke 11-17 times a second in every node, and the books now change few pointers, so they are off. The size of the young generation, the
tenuring threshold and the number of threads made no difference that one or two collections a run could show.

## A stream of edits

Under 500 single PATCHes a second the node that took them woke 4,500 times a second, and edits' own entries took the log from 10 entries a second to 27. Edits now
join the leader's next entry, unless none has come for 110 ms. The admin port takes turns, no request sets a timer, and the endpoint's lock is no longer a monitor, which
cost a third thread's wake-up for each virtual thread that waited. Together those took the ledger from 1.89 cores to 1.17 and 1.33, where it took 0.4 without the patches.
The median PATCH went from 211 to 259 and 284 ms. Run at the same time as `8187283`, beside 20,000 bid requests a second, it took 1.43 cores against 2.31,
and the median was 281 ms against 228. One of 33,500 PATCHes failed on this machine. On a smaller, saturated one, 712 of 12,500 did. Neither cause was recorded, and
`bench` now prints it.

That misses the target of 0.5. Each edit still wakes a virtual thread twice, among 68 carriers, and its hold is sent to each replica about five times.

## Idle

In their second minute, five ledger nodes and four brokers woke 1,000 times a second and took 0.29 cores. On `8187283` the same nodes would come to 2,400 and 0.91,
going by a run with eight brokers.

## Is LeaderWatch still needed?

`8187283` at 20,000 requests a second, with and without it, one run each:

| The leader is | Gap in bids | Without | Wins' p99 | Without |
|---|---|---|---|---|
| Killed | 0.02 s | 0.04 s | 0.9 s | 2.0 s |
| Frozen | 0.02 s | 0.01 s | 0.9 s | 1.2 s |

It no longer saves bids. It stays because edits wait as long as wins do, and Ratis's own time-out would take a cut's confirmation close to the 3 s after which
our commands warn that it is unconfirmed. It costs under one millicore.

## What is left

- An entry still costs a follower 8 wake-ups: two on the Raft thread, four in its sync, one in Ratis's pool and one to apply it. The pool's could go only by patching Ratis.
- The compilers still take a quarter of a follower in `bench`, for code that runs once a second or first runs when a period closes.
- Applying and pacing are now the largest parts.

## Thresholds that were too low

The launcher first scaled the compile thresholds by 0.02. The promise check then failed on a quiet machine: five replicas with uncompiled books took 100 s to replay a five-minute log, where 90 s is allowed, and
`OverloadFaultsTest` did not recover in its minute. We blamed the flat rows, which had moved work out of libraries and into the packages that those tests leave uncompiled. That was wrong: with the compiler
kept from them, both builds replayed the same simulator logs in 2.1 s.

The factor also scales how often interpreted code calls into the JVM to ask for a compilation. The same replay took 2.5 s with no factor, 2.1 s at 0.25, 2.5–2.7 s at 0.1 and 6.3–7.9 s at 0.02. Every
node pays that while it starts, so the factor is now 0.1. The figures above were taken at 0.02.
