# After an overload, the spools took over 60 s to drain

**Found by** a whole run of CI on a busy machine. `OverloadFaultsTest` waited 60 s in vain for full bidding and empty spools.

**How it showed.** Each of four bidders had spooled about 11 MB, and 14 MB were left in all. The nearest bidder's spool was empty, and the furthest had forwarded three files of thirteen.

**Cause.** The exchange retries a 503 at any bidder, so while the backlog lasts each win is spooled again and again. In a traced run the leader got about 145,000 spooled notices, of which 43,000 were new. It leaves the copies out of the log, but it holds the books while it looks at them, and nothing is applied meanwhile. That took about 80 microseconds for each notice in this slowed ledger, and 12 of the drain's last 26 s. It decoded each batch twice, and looked for each copy's note through a chain of comparators.

**A wrong guess.** In that run the preferred leader took the shard over 11 s into the overload. We were about to forbid such hand-overs while wins wait, and measured first. Seven runs on ten processors, beside other load, all passed:

| Leader changed | Answers of 503 | Seconds to recover |
|---|---|---|
| Yes | 50,000 | 14 |
| Yes | 148,000 | 33 |
| Yes | 224,000 | 26 |
| Yes | 312,000 | 39 |
| No | 26,000 | 15 |
| No | 129,000 | 18 |
| No | 274,000 | 43 |

The backlog varies as widely without a hand-over, so we left that alone. Why it varies is still unknown.

**Another.** The spools drain in turn, as the nearest broker's window fills the leader's queue and shrinks the others'. But the leader had work throughout, so a fair order would end no sooner.

**Fix.** The leader sifts a batch in one pass, and compares the archive's keys directly.

**Test.** `OverloadFaultsTest` fails again after 60 s. No run missed that limit just before the fix, so no test was seen to fail first.

**Cost.** A spooled batch with no copies is packed once in vain.

**Left.** The time still grows with the backlog. Wins follow their bids by up to 5 s, so some 100,000 are owed before the throttle can act, and the slowed ledger commits 2,000 to 4,000 a second.
