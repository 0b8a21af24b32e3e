# A starved bidder opened three leases as it started

## How it showed

When [600 bidders started at once](where-the-time-goes.md#the-fourth-run), they opened 1,877 leases. Each costs its broker a row for every campaign, and all the standing money again.
Eight bidders on three processors, with eight brokers and 40,000 campaigns, have the same share of a processor. Each was told that it had eight, and they opened 25 leases, which is 3.1 each too. We logged every request for a lease with its reason.

## The cause

| Lease | Why |
|---|---|
| The first, at a broker that was not its best | Eight cold TLS handshakes took 3 to 8 s. The waits for the best broker, 1.5 s and then 2 s, ran out meanwhile, so it asked each in turn. Seven of eight bidders began at the wrong one |
| The second | The first listings open 40,000 accounts in one step on the links' thread, in cold code. That took 5 to 10 s, so every broker hung up on the silent bidder. It took its own stall for a broker that had gone, and asked the next in turn |
| The third | It moved back to its best |

[Earlier changes](lease-storm.md#the-changes) had made a starting bidder four times as patient. We had supposed that this was too little. But a broken link overrode all patience.

## The fix

A bidder that is warming up is not ready, so a move gains it nothing. Until the warm-up is over:

- The wait for the best broker's link counts from the first link that opens.
- It asks its best broker six times before any other, however long that takes. A bidder that is not starved does so in the same 2 s as before.
- A broken link does not end a lease, which goes on when the link is back.
- It leaves a broker only if that drains, or has brought no new permit for about 4 s. Its own stalls don't count.

| Eight starved bidders | Before | After |
|---|---|---|
| Leases opened, in each run | 25, 19 | 8, 8 |

No rule of money changed, nor anything for a bidder that is ready. The simulator's bidders have no warm-up, so its seeds are the same. With its bidders warming up for 15 s of every 30, as a trial, 150 fresh seeds passed.

`WarmingUpTest` and `BrokerSearchTest` show the rules. They were written after the runs above. The first found a case that those runs had missed: once a renewal was overdue, the bidder's own stall no longer excused its lapsed permit.

## What it costs

If its broker dies during the warm-up, a bidder takes 4 s to leave, where it left at once. Wins that it forwards from its spool wait that long too.

## What is left

The links still fall, which costs eight more handshakes and about 2 s of fetching definitions. With 600 bidders they fell 3.3 s after the process had started its pages at the median, and after 7.2 s at the 99th percentile. A stall of 10 s ends the lease, and the bidder then asks its best broker again.

[This patch](starved-start-opening.patch) opens the first accounts 4,000 at a time, as a later lease does. Five of eight bidders still lost their links, where seven or eight do without it, so it was not kept. Thread dumps show why: each new count of the fleet makes another pass over all accounts in one step, in `Holder.restand` and in the listings that follow.
