# When the ledger falls behind on wins

## The problem

One of three timed runs of `bench --scenario wins` on a saturated Xeon failed its audit (`173e28c`, seed 276766). A win arrived 8.7 s into a 10 s window,
got 503, was spooled, and was written off. Only a notice that reaches no connected region in time may be. The other two runs had kept up. This one
slipped behind in its twentieth second and never recovered: 3.1 M attempts failed.

The first release has the same code. The simulator can't see it, since work takes no time there, and the fault runs are too light.

Two things combined:

- A bidder repeated every unanswered batch each 750 ms. Once the queue was that long, each win was sent up to four times, and then again from the spool.
- Ledger time stands still in an outage, but an overloaded leader still commits its steps. So periods closed on the wins that it was turning away.

## Options

| Option | Outcome |
|---|---|
| A broker ignores a batch that it already holds | Not built. A batch that the leader dropped would wait 4 s for its repeat |
| **A bidder repeats a batch only once a later one is answered, or nothing is** | Chosen. While older batches are being answered, it is only in a queue |
| Bidders report their oldest uncommitted win, and its period stays open | Not built. It alone would be exact, but it changes the protocol, and one sick bidder could hold everyone's money |
| Slow the time when wins arrive after their window | Not built. Some always do |
| Stop the time while the leader drops wins | Not built. Bidders take a stamp that stands still for a lost broker |
| **Run it at a twentieth until 5 s after the last drop** | Chosen. Slow ledger time is always safe for budgets. It delays the return of money, as an outage does |

## Results

To provoke it, we ran the same seed with three threads a bidder, and pinned the five ledger nodes to a few processors. One run each.

| Ledger's processors | Code | Wins a second, p99 | Failed attempts | Written off though in time |
|---|---|---|---|---|
| 6 | `173e28c` | 22,000, 4.5 s | 7.6 M | 358 wins |
| 6 | `80337da` | 122,000, 0.9 s | 0 | None |
| 3 | `80337da` | 0 | 3.6 M | None |

The second row never fell far enough behind to drop wins, so it shows the first change alone. The third **failed its audit**: the ledger was still starved when
the run ended, and 13,222 wins that had got 503 were not yet in its log. Three bidders' spools still held 34 MB. We started that cluster again
with enough processors. The spools emptied, all 13,222 were saved, none was written off, and the same record then passed.

The first rule had a flaw, which review found. A receipt was credited to a batch's latest copy, so after one stall every later batch looked overtaken,
and was sent twice for as long as the queue lasted. It is now credited to the first.

## Left open

Only the leader's own drops slow its time. A win that waits over 20 s at an overloaded broker, or behind a large spool, can still be written off.

The failed run also had one late bid in 4.8 M, at 81.7 ms of 80, while 20% of answers were late. The kernel checks the deadline at 70 ms, so either the
request or the answer spent 12 ms inside the kernel or a paused processor. We could not tell which.
