# More wins than the ledger can commit

[Windows sized by time alone](send-windows.md) has replaced the fixed counts below, and the rule for a step's usual time.

## The problem

On separate machines, 252 bidders sent 350,000 wins a second to a ledger that could commit 138,000. Within 20 s it acknowledged none. Bidding mostly stopped,
edits took 16 s, spools reached 22 GB, and 301,562 notices were dropped unsaved.

The simulator could not see it, as work took no time there. We gave its log, and each node's reading of its links, a cost for every notice. In that `OVERLOAD` scenario
the old code lost its permits within 10 s, and committed 27 to 33% of what the ledger could (seeds 1 to 4). Four things fed each other:

- Nothing limited what was under way. When receipts stopped for 0.75 s, every bidder sent all of it again, with a segment of its spool.
- Renewals and votes share links and threads with notices, so they waited behind the copies. Bidders then changed brokers, and sent everything once more.
- A win was given up after 2.5 s. Once the queue was that long, all that the ledger committed was for senders who no longer listened.
- Each 503 brought a retry, which was spooled again.

## What was weighed

| Design | Outcome |
|---|---|
| Credit granted by the leader | Not built. The leader can't see a queue in a link or at a broker, and the credit would have to be split among 600 bidders of unknown demand |
| Fixed windows | Not built. One bidder may need 35,000 notices under way, and 250 with that many are a minute of the ledger's work |
| **A window at each step, which follows the time that answers take** | Chosen. One class serves bidder, broker and log, and old nodes need not know of it |
| Links of their own for spools | Not built. With windows no queue forms in a link. Spools have their own window and queue |
| **Spool a win once** | Built. It helps a small fleet in an outage. Among 250 bidders a retry seldom meets its own copy, so it can't be the cure |
| **Answer later while the queue moves** | Built: up to 7 s. A 503 makes more work, and a slow 204 does not |
| **Bid less** | Built, and the only real cure. Three minutes at three times capacity leave six minutes of work, whatever the queues do |
| Brokers that relay bytes without decoding | Not built. Decoding and encoding were 5% of a broker's time. A broker must also check a batch before it merges it with others |

A window aims at the step's usual time plus a wait: 250 ms in the log, 450 ms from a broker, 750 ms from a bidder. Each is longer than the next, so the ledger always has
work. The usual time is the least seen. A delay that the smallest window does not cure becomes the new usual time, or a slow disk would pass for a queue for ever.

## Wrong guesses

Each was found by the simulator. The figures are the share of the ledger's capacity that went to new wins.

| Version | Result | Why |
|---|---|---|
| An equal share for each broker and each bidder | 83% on seed 9 | Bidders at a quiet broker saw no wait and bid in full, while the others fell to 2% and went on spooling. Wins arrive at any bidder, so each must see the same wait |
| Oldest wins first | 87% on six seeds | Older wins overtake newer ones, which then looked lost and were sent twice |
| No repeat for 3 s while the window is full | 93% on four seeds, and 55,000 to 119,000 wins got 503 | The wait of a win that has just been answered tells of the queue as it was seconds ago |
| **That wait, times the growth of the queue since** | 95 to 100%, and 0 to 23,000 | |

One seed in 40 still collapsed, after a region healed. A bidder freed a batch's place in its window when it gave the batch up, though the broker still had it. Oldest first
then served only batches that had just been given up. Such a batch now keeps its place for 10 s, and its receipt counts as progress.

## On real processes

`bench --scenario win-overload` keeps the five ledger nodes on one processor. One run each.

| Code | Offered | Wins acknowledged a second | Pause | Afterwards |
|---|---|---|---|---|
| `346d2d1`, books interpreted | 21,000 for 50 s | 0 | 37 s | Spools still full after 60 s |
| `fe78069`, books interpreted | 21,000 for 120 s | 7,703, which is 87% of the best five seconds | 0.43 s | Well after 12 s |
| `108084a` | 200,000 for 45 s | 33,926, or 59% | 0.50 s | Well after 28 s |

The last row showed what the simulator had not. With only four bidders, each soon held 100,000 wins and sent the rest straight to its spool. Their retries and spooled
copies then took much of the log. Since `fe78069` the leader leaves out of the log any repeat that can change nothing. It looks at four wins of a batch first, so a
healthy batch costs next to nothing.

## How much less to bid

The share is `exp(-x)`, so that one rule fits an overload of any size. `x` has a part for the present wait, and one that sums the past waits. We tuned it on a fluid model
with wins 0.3 to 10 s after their bids. Dividing by e for every 2 s of wait, and settling in 10 s, swung so far that the ledger was only 75% busy at the longest delay.
With 3 s and 20 s it was 93% or more in every case.

An outage must not lower the share, so only waits while receipts come are counted. Nor must a flood of repeats, which fewer bids would not lessen. So receipts say how many
wins changed nothing. When nine in ten are repeats, the bidder takes only 5,000 at a time and leaves the rest in their sockets.

## Pipelined notices

200 connections that pipelined repeats left a bidder bidding on 10 to 24% of requests, with a p99 of 200 ms. One turn of its event loop handled all that it had read, which is
64 kB from each. Making a repeat cheaper would not help, since such a client sends as fast as it is answered. So a turn takes 128 notices, from one connection after another.
In one run each of `bench --scenario repeat-flood`, `346d2d1` kept 47% of its bids with a p99 of 152 ms, and `108084a` 99% with 10.8 ms.
