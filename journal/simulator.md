# The simulator, and what it took to make it fail

## Problem

The promises depend on how leases, permits, periods and notices interleave. Fault runs on real processes try a few dozen
interleavings an hour. We wanted millions, and evidence that the checks can see a wrong protocol.

## Choices

- **Raft is modelled, not run.** Ratis owns threads and clocks. The model keeps what the protocol can observe: commit delay,
  outages, a surviving prefix of uncommitted entries, a deposed leader that still announces itself.
- **Small and short beats large.** A run with a few bidders costs about 22 ms of CPU; one with 600 takes seconds. Seeds are mostly
  small, with short win windows, and each leaves out about half of the kinds of fault.
- **The model's windows run on uptime**: true time, with each gap between commits counted as 2 s at most. On plain true time
  a ledger that ran its clock through an outage would look right, and write off wins that had nowhere to go.
- **Rules are removed by editing source.** A test compiles edited copies ahead of the real classes. Switches in the product
  would have been simpler, and would have shipped ways to lose money.

## The first checks were too weak

At first all 13 removed rules "failed", but three of them only with "a bidder can't bid again", which says nothing about money.
The check compared a day's open bids with the day's held money, so other leases' slices hid the hole. Two changes: cover is checked
lease by lease, and a stall no longer counts. Then two rules needed over 400 seeds, as a bidder leaves a cut-off broker within
a second if any other answers. We added a fault that cuts every broker from the ledger. That helped one of the two.

First seed that fails, with 3 bidders. The last column also has a new pacer and slice policy.

| Rule removed | Cover by day | Cover by lease | With the new fault |
|---|---|---|---|
| A message carries all that is unacknowledged | 0 | 0 | 2 |
| Recalls are repeated until acknowledged | 4 (stall) | 26 | 26 |
| A bidder's lease ends with its broker's | 101 (stall) | 438 | 37 |
| An expired holder's money counts as used | 0 | 0 | 0 |
| Expiry is final | 900 (stall) | 545 | 456 |
| One uncommitted step of ledger time | 10 | 10 | 6 |
| Separate bitmaps for wins and losses | 0 | 0 | 0 |
| A notice counts in its stamp's period | 2 | 1 | 1 |
| A win after a loss resolves nothing | 3 | 0 | 0 |
| A win after its period resolves nothing | 99 | 30 | 11 |
| Used only once the send can't be cancelled | 127 | 37 | 44 |
| A cut below committed money recalls it | 3 | 3 | 6 |
| Days follow the median clock | 0 | 0 | 14 |

Two rules are guarded twice, and their edits remove both guards: the books ignore a step that starts from a stale time, and a
lease ends if its `used` falls.

## What it found

One bug, in 11 of the first 237 seeds: a broker whose monotonic clock was negative took one bidder and never another, because a
time was left at 0 instead of the start time. Linux clocks are positive, so no run on real processes would have shown it. Fixed in fd5e594.

At b880b36, 100,000 fresh seeds from 62014311280408 had no failure: 5.2 billion events, 2.0 M faults, 23.1 M bids, 10.9 M wins,
307,000 expired leases and 209,000 midnights, in 37 minutes of CPU. The latest bid after a cut left 1,445 ms after its commit. An
expired lease's money was back at most 11.5 s of ledger time past the win window.

At 00fab41, after the work for full size, 4 of 100,000 fresh seeds from 25674227361918 failed. Three, all with over 240 bidders, were
one new bug. Brokers had been limited to two expiries a tick. Under a one-way cut, bidders opened 13,000 leases whose answers never
reached them, and a dead bidder's money then waited minutes behind those. The 500-seed runs after each change had missed it, as only 0.4% of
seeds are that large. The limit now counts accounts, not leases (a36eed0), and those three seeds pass.

At a36eed0, 1 of 100,000 fresh seeds from 48680608312237 failed, in the same way as the fourth above (seeds 48680608410529 and
25674227442225): the ledger's wall time was 5–6 s behind at the end. Both runs ended within about a second of an outage, before
most replicas had logged their time again, which they do once a second. No money was wrong. The effect is that a midnight during an outage is
noticed up to a second after it. Either replicas should log their time on seeing a new leader, or the check should allow that second;
neither has been changed.

## Wall time after an outage

Two seeds ended within a second of an outage, with the books' wall time over 5 s behind. Replicas
reported only once a second, and a real one could also wait 2.5 s on a silent leader. They now report on starting and on
hearing of a new leader, and wait for no answer. The model does the same, and retries after 200 ms as the product always
did. The check is unchanged. It could still fail if a run's last edit survives an election and the run ends before the
next commit, which no system could prevent.
