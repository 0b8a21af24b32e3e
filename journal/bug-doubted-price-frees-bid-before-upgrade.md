# Before the upgrade, a doubted price can free its bid's money

**Found by** an independent tester, a model, with `money_doubted_price_frees_bid_before_upgrade`. The manual promises that an `unpriced` win counts for its whole bid against its budgets.

**How it showed.** The ledger was at format 7, and an exchange stated one impression's price where a CPM was expected. Ten wins of $1 reached a new bidder that had restarted while its broker was down. They were charged $0.01. After the win window the campaign bid again, so its budget of $10 won $19. With the broker up, or with a bidder of 996f03a2, it won $10.

**Cause.** `Permit.format` gives the newest format while there is no lease. `NoticeUrls` then passes the stated price on, and books at format 7 count nothing beside it.

**Relatives.** By the code, a bidder does the same while it drains, and after its lease has ended.

**Suggested fix.** Go by the last format that the wallet heard. While it has heard none, charge the bid, or let the books choose between the two amounts.

**State.** Fixed as suggested, and the script passes. [The first bug's entry](bug-deep-discount-charged-at-bid.md) has the cost.
