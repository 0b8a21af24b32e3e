# Auditing from outside

The audit has to judge five promises from what clients sent and got back, for runs of up to 300 M bids spread over
machines whose records are too large to move. It must neither invent a violation nor excuse one.

## Money behind each bid

"The ledger charged no more than the budget" proves little: a ledger that refuses wins passes it. The real test is that
at each bid, the exchange's wins plus its open bids fit the budget. That is a sum over all machines at one instant.

| Option | Why not, or why |
|---|---|
| Merge all events in time order | Exact, but one machine's share of a 12-minute run is 1.2 GB |
| Two passes: totals first, then the events of campaigns near their budget | Two rounds of copying, and the hot campaign at its last $40 is near its budget and has a third of all bids. Not built |
| **A series for each campaign, in steps that double when there are too many** | Chosen |

What makes the series sound at any step: money at stake only falls between bids, so whatever is open at a step's end was
open when that step's last bid left. Each step keeps that bid's time. A coarse series can miss a brief excess but cannot
invent one, which `ExposureTest` checks against brute force, and a cut is still timed to the millisecond.

Wins follow the same idea. Those that the ledger had to charge go into an order-free checksum for each campaign and day.
The rest (late, unacknowledged, after a loss, near midnight) are listed. A record judged where it lies lists its first
million ordinary wins too, so that evidence names the bid.

A synthetic record for one machine of 30 (28.8 M requests, 10.1 M bids, 27% won, 40,000 campaigns) was 1.2 GB. It took
131 CPU-seconds on a saturated machine, fitted a 1 GB heap, and gave a summary of 5.9 MB. Judging 30 such summaries
against a log of 80 M wins has not been tried.

## Seeing money return

A running campaign's `held` mixes a dead node's money with that of the living, so polling it shows nothing. Reading lease
tables would trust the product. Instead each fault is followed at once by a pause or cut of a campaign that every bidder
holds, and `held` must reach zero. One edit thus times promises 4 and 5 together. The audit cannot see when a lease
expired, and takes it to be a lease's length after the fault. That is strict for a node that comes back and renews once more.

## The reference

It holds an unresolved bid for the win window, without the 15 s of grace. Adding the grace was proposed, because with a
10 s window the product holds money three times as long as the reference, and broad, small campaigns show about 70%.
It was left out: a counter with no latency needs no grace, and delivery should be quoted at the real window.

The first version read each candidate's targeting. A benchmark's audit of 1.7 M requests then took 270 s on a busy machine.
Testing size, floor and pace first was not enough (2 M requests still took over 100 s, a third of it probing sets of
segments), so the lists now carry hashed bits for sizes and segments. That took 29 CPU-seconds for the same 2 M, on one thread of a saturated machine.

A central counter cannot be rebuilt from summaries. Giving each machine a share of each budget was considered, but
budgets of 2 to 40 bids do not divide by 30. Merged summaries therefore report no delivery.

## Wrong guesses

- The test for "written off although the day had free money" compared with the daily budget alone. It blamed 85 late wins
  in two runs; the ten that were looked up all belonged to campaigns with a total budget under ten cents. It now takes the lesser of the two.
- Kernel receive times were thought to be immune to the generator's pauses. See [fault-runs.md](fault-runs.md).
