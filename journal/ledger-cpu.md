# What ledger nodes and brokers spend CPU on

Raft's transport, the tickers and the compiler's settings have since changed; see [fewer wake-ups](ledger-wake-ups.md).

## The problem

At 100,000 requests a second the ledger and the brokers took 27% of all CPU, and at 1.2 M/s 4.9 cores of a goal of 24.
The first guess was Raft's fixed cost, and the second was notices. Both were less than half of it.

## How it was measured

Five ledger nodes and eight brokers ran on 7 vCPUs of a noisy Xeon, 70-150 ms apart, with `bench`'s 40,000 campaigns.
A throwaway driver stood in for the bidders: real wallets on real links, log-normal demand over the campaigns, 5.5% wins
and 24% final losses. So the rates of a whole fleet fit on one machine. CPU was read for each thread, 30-45 s into the
load. Runs of one build differed by up to 25%, and most rows below are one run, so only large steps count. Changes to the
books were also timed by replaying a captured log, which gave the same snapshot bytes before and after.

| Cores, 34,000 bids a second | Leader | Four followers | Eight brokers | All |
|---|---|---|---|---|
| Before (`6ab5048`), two runs | 0.64, 0.78 | 1.20, 1.59 | 0.71, 0.77 | 2.54, 3.13 |
| Fewer reports, cheaper apply, less inlining | 0.54 | 0.96 | 0.73 | 2.23 |
| And fewer wake-ups, and a lazier pacer | 0.42 | 0.81 | 0.62 | 1.85 |

That is about a third off, where the aim was half. At higher rates the gain is larger:

| Bids, wins, losses a second | Before | After |
|---|---|---|
| Offered 468,000 bids, of which about 260,000 find money | 5.5 cores; it made 149,000 bids and lost permits | 3.3-3.8 cores, no permit lost |
| 464,000, 25,000, 112,000 | Not tried | 4.2 cores; wins p99 329 ms |
| 424,000, 47,000, 183,000 | Not tried | 4.6 cores; 3% of losses shed, no permit lost; p99 427 ms |
| 151,000, 142,000, none | Not tried | 5.1 cores; p99 392 ms |

The third row is near the notices of 2.4 M requests a second. After it the cap on notices in flight went from 60,000 to
100,000, since losses may use only 45,000 of the first, or 225,000 a second at a commit of 200 ms. That row was not run
again. These p99s are a median second's, from the bidder's link, so they leave out a notice's trip to another region.

## Reports were the largest cost

Decoding the log of a real run showed 15,000-25,000 account reports a second for 13,000 bids, a third of them returns.
One bid of a slow campaign made its pool ask for two more, and give them back five seconds later. Every replica applies
each report, and the leader paces it.

A pool now keeps as many bids as it has used, from 4 to 16, and leaves small changes to its five-second report.
`simulate-delivery MIXED --bidders 8 --campaigns 2000 --seconds 120`:

| Cushion in bids, reserve in seconds | Entries a second, to and from the ledger | Money bid | Worst stranded, of what is allowed¹ |
|---|---|---|---|
| Before: none, 2 | 12,649 | 99.49% | 103% |
| None, 2, but small changes wait | 10,540 | 99.59% | |
| 2-8, 2 | 7,516 | 99.71% | |
| **4-16, 2** | 6,557 | 99.72% | 103% |
| 4-16, 4 | 5,645 | 99.72% | 116% |
| 8-32, 3 | 5,435 | 99.72% | |

¹ `LOST_BROKER --campaigns 600`. The cushion strands 5% more money in all. A longer reserve saves a little more, but
widens a miss that we already have.

## Applying waits for memory

A notice or a report walks a hash table, an account, its periods, its campaign, its day and its terms, each a cache miss.
`Prefetch` reads a batch's accounts first, in loops short enough for the misses to overlap. Replaying 20 s of log took
0.107-0.120 of a core before, 0.098-0.127 with flatter accounts alone, and 0.080-0.097 with the prefetch. So the flatter
accounts, which we expected more of, did nothing measurable for this thread.

The pacer took as much as applying did. It walked all of a campaign's accounts for each want, and gave every spent campaign
four turns a second for the rest of the day. Campaigns now keep those sums, and a spent one waits until it changes. The
leader's thread went from 0.15-0.18 of a core to 0.08.

## The compiler and the collector

C2 was a fifth of a core in every ledger node, a minute after its start. On the replay:

| | Compiling | Applying, cores |
|---|---|---|
| Defaults | 8.5-9.0 s | 0.080-0.097 |
| `FreqInlineSize=60`, `InlineSmallCode=600` | 1.9-2.4 s | 0.085-0.103 |
| C1 alone | 0.6-0.7 s | 0.151-0.171 |

C1 alone was cheapest in a short, light run (2.18 cores against 2.71). We did not take it: that flatters a benchmark, and
costs a busy node that runs for weeks.

G1 grew a heap with 400 MB live to 9 GB, and paused for up to 700 ms. With at most 128 MB of young generation the longest
pause was 175-207 ms, on processors shared by 14 JVMs. It costs about 0.01-0.02 of a core more in each ledger node.

## Wake-ups

A thread that wakes with cold caches costs 300-500 µs here, whatever it then does. A Raft entry cost the five replicas
about 20 ms, beside its content. So:

- Entries are 80 ms apart, or as little as 21 ms once 600 wins wait. It was 40 ms, plus five entries a second of wall
  time. A win at low load waits about 25 ms longer for it.
- An appender wakes only when it has something to send, and idle replicas probe each other every 2 s, not 0.5.
- A broker ticks after a message, and by its timer only when none comes. Losses wait 100 ms, and 64 wins leave at once.
- A link writes once for each turn of its loop, and all of a process's heartbeats share one wake-up a second.
- Prometheus counters keep a scheduler thread busy unless exemplars are turned off.

These went in together, so we don't know what each gave. A cluster with no bids still takes about 0.6 of a core in its
ledger nodes, mostly gRPC's. Replacing that transport is the next step, and was too large to try.
