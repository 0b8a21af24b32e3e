# Brokers and bidders that outlived their ledger bid its ads with the next one's money

**Found** by an independent tester, a model. The ledger was founded anew beside a running broker and bidder. They bid a lost campaign's ads, a new advertiser paid, and a pause did not stop them.

**Cause.** Holders keep listings and definitions from one lease to the next, and ask only for what follows their last sequence. New books count from 1, so nothing followed,
and campaign 0 of the new books funded campaign 0 of the old. The token got the new epoch from the permit, which defeated the ledger's own check.

**Fix.** `KnownEpoch` remembers the epoch of a holder's first campaigns, and is asked before any reply is applied. Another epoch stops the node with status 70, and a supervisor starts it afresh.
Dropping the feeds in place was the other choice, but the index, the definition server and the votes' positions would each have needed a reset that nothing else uses.
A bidder drains first, since a crash would lose the wins that it has yet to spool.

Stopping at any difference would have been wrong. New books have no tag until they know the date, and a slow broker can pass such a reply on after a tagged one. Those replies are dropped.

The first version passed its unit test and failed the script: the bidder never stopped, and never bid again. A broker gives no answer to a bidder whose listings are ahead of its own,
so this one never heard the new epoch. A broker now names its epoch when it opens a lease.
The simulator then stopped a healthy broker, by handing it a reply that had been sent before its restart. So only replies to the holder's own lease count.

**Tests.** `OtherBooksTest`, and `review_survivors_bid_old_campaigns`.

**Cost.** A broker or bidder that was left running through a restore now exits. The manual always said to stop them.
