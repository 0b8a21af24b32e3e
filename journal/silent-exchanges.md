# An exchange whose notices stop

## What holds today

Every bid names its *source*: one number for its exchange and its bidder's region. Bidders tell each shard once a second how many bids each source got.
The books count those since the source's last new win, less final losses, and every permit lists the sources that have gone too long without one.
A bidder gives an exchange 1% of its bids when every shard lists it and their counts come to 10,000.

## The problem

A bid with no notice lapses, and its money is granted again. A $1 campaign on an exchange that never called `burl` had bid $2 after 351 s, with nothing charged, and
would have gone on for ever. The usual cause is one region's broken `notice_url`. We had an alert for it, but an alert bounds no bill.

No node had both halves of the evidence. Only bidders know how many bids were sent, and with 600 of them none reaches 10,000 soon. Only the books know whether a win is new,
and the notice may land in any region, so the bidder that takes it says nothing about the region that bid.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Each bidder judges by the wins that it takes | A balancer may send every notice to other bidders, and a repeat looks like a win |
| Brokers judge | They don't know of each other, and keep nothing over a restart |
| Each ledger node judges outside the log, from the status frames | A restart forgets the verdict, a lagging replica hears bids and no wins, and the simulator has no status frames |
| Take the region from the bid's lease, and change no token | A bidder whose brokers are down borrows from another region. Its silence would then be hidden by that region's wins, in just the outage that breaks a `notice_url`. A loss token also had no exchange |
| The counts ride on renewals, as running totals | Every lease would keep totals at both levels, for a rule that can afford to lose a message |
| **A source in the token, counts sent once, facts in the books, the rule in the bidder** | Chosen. It survives elections and restarts, and runs in the simulator |

## What was harder than it looked

- **Shards.** Our first plan gave each shard a share of the 10,000. An exchange on which only one campaign wins would then lose its bids for every campaign in the other shards. So a shard only
  states facts, and the bidder adds them up. A shard that had none of a source's bids must still say that it has had no win, so each gets the count, even if it is zero.
- **Bids that are still open.** An exchange that finally loses 20,000 bids a second always has over 10,000 in flight. Only bids whose window has passed are counted, by period, and a loss is taken from its own bid's period.
- **The moment of a win.** Counts and losses of the bids around a win arrive in any order. If a count from before the win were kept while its losses were dropped, a healthy exchange could be cut.
  So a count is dropped unless all its bids are newer than the win, and errors can only make the sum too small, by about a second of bids.
- **An exchange that was idle.** The ten minutes start at the first bid after the last win, and not at that win.

## What it costs

A token grows by five bytes. While wins arrive, every count is older than its source's last win, and the leader logs none of them. So a healthy fleet pays one small message a second
from each bidder to each shard, and one addition a bid. Two sources whose 31-bit numbers collide are refused by `config check`.

## Evidence

The simulator's `SILENT_EXCHANGE` scenario runs four kinds of exchange through restarts of every node, and finds four mutants. One of them, that a win in any shard counts, first survived:
the shard without wins had too few bids to reach 10,000 by itself, so the scenario could not have shown the fault that it was written for.

On a real cluster of two regions with a 10 s window, one region's exchange got 11,000 bids and only repeats of an old win. It had all its bids at 598 s, and 25 of 2,000 from 628 s on. The other region
and the other exchange lost none. One second after a new win, sent to the other region, it had 200 of 200.
