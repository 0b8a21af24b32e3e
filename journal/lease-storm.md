# A storm of new leases sustains itself

State: Open. This is from one run's metrics and from reading. **Nothing here has been built or tried,** and no profile of a broker was taken.

## What happened

In [the second full-size run](where-the-time-goes.md), 600 bidders met the load with cold code and began to change brokers. No node had failed, and the ledger kept its leader. The changes never ended.
These are sums over the eight brokers, for each 20 s.

| | The first run, seconds 20 to 200 | The second, 0 to 60 | 60 to 80 | 80 to 200 |
|---|---|---|---|---|
| New leases a second | 0 to 8 | 260 to 465 | 77 | 296 to 453 |
| Live leases, where 600 would do | 600 to 693 | 1,627 to 3,373 | 848 | 2,147 to 5,185 |
| MB a second from bidders | 5 to 9 | 64 to 89 | 24 | 55 to 136 |
| MB a second to bidders | 1 to 3 | 12 to 37 | 29 | 13 to 38 |
| Cores that the brokers' machines used | About 3 | About 10 | 6.8 | 7 to 10 |
| Requests without a permit | 0% | 4 to 29% | 4% | 4 to 40% |

It had nearly died out by second 80, and came back as the load reached 1 M a second. So cold bidders started it, and something else keeps it going. The first run had 93 leases too many around second 100, and recovered.

## Why it lasts

**The cost is in leases that close, and not in those that fill.** We had expected standing money on its way down. But the brokers received up to nine times what they sent, and about 275 kB for each new lease.
That fits one report of about 7 bytes for each of 40,000 campaigns, and the code agrees: `Holder.recallAll` reports every open account, even one that never had a grant. So 400 leases a second bring about 16 M reports a second, or 2 M for each broker's one thread.

1. A broker's turn gets long. `BulkWork` rations listings and standing money, but not the reports that come up, which `BidderLease.renew` merges as they arrive. A closing lease sends its next 4,000 as soon as the last are answered, so together they take all the time there is.
2. Renewals wait behind them, and so do the ledger's votes. Each broker logged 74 to 127 changes of status in which it took no bidders.
3. A bidder whose permit is under 0.75 s, or whose renewal is unanswered for 0.3 s, asks the next broker. That is right if one broker is in trouble. Here all are, and the bidder can't see it.
4. The new lease opens 40,000 accounts. If the old broker answers meanwhile, `Wallet.changeLeases` gives the new lease up, and otherwise it closes the old one. **Either way one lease closes, with all its reports,** which is step 1 again. A bidder that has moved also goes back to its best broker, for one more.

The back-off does not stop it. `BrokerSearch.patience` lengthens the waits for an answer up to eightfold, but a permit that is low and overdue counts as trouble whatever the patience. A lease is remembered for only 3 s, and a move back ignores patience.
Nothing bounds the closing leases of a bidder either: there were three to eight leases for each.

## A design

In the order in which we would try them. None needs a new format.

| Change | What it should gain | What to watch |
|---|---|---|
| **A closing lease reports only the accounts with use that is not yet acknowledged.** A closing renewal already returns all that is not reported as used | Hundreds of reports in place of 40,000, which should end the loop by itself | Money that a request has reserved keeps the whole lease open, and an expired lease counts as used. So fall back to full reports after about a second. Late grants must not be reported one by one either. It is a rule of money, and needs mutants |
| **Reports count in `BulkWork`.** Without room, a broker puts off the renewals of closing and filling leases, and answers the others first | Permits stay fresh whatever the bidders do | A closing lease must be heard within its 10 s |
| A bidder opens no lease while two of its own are closing, unless its permit has ended or its link has broken | Bounds the work that one bidder can cause | A second real fault within seconds |
| A move back waits ten times as long after each recent lease, at random | Removes about half of the leases in a storm, by our guess | Bidders stay longer with a far broker |

Longer time-outs are no cure. They would lengthen the gap after a real death, and the loop would only start at a higher load.

## How to show it

The simulator charges a broker for notices, and not for reports, so no seed can find this. Give it that cost, slow all bidders for 10 s, and require the count of leases to settle. Then use `bench-fleet` with 600 bidders, where a broker's death opened 1,434 leases against a target of 100.
