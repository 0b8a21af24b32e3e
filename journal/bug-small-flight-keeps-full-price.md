# A small `lowest_cost` flight kept its full price

**Found by** an independent tester, a model.

**How it showed.** In `daily_lowest_cost_keeps_full_price`, flights of $2 won every bid at $10, on a twelfth of their matches, and still bid $10 after four minutes.

**Cause.** The price falls once a campaign has taken 0.4 of its lead. That counted spent money, while the throttle counts leased money too. Here the lead was about three bids, and two stood leased. So the campaign was throttled, and its controller could not tell.

**Tried, and undone.** We counted up to two leased bids as lead that is taken. The script and `LowestCostTest` passed. But an independent tester, a model, showed that a small campaign with no traffic then fell from $40 to $28.76 in 200 s, as its standing bids alone filled its lead.
Counting them only after a recent bid would still lower the price of a campaign that loses all its bids.

**Fix.** Leased money counts as lead that is taken only while a bidder has an urgent want and the throttle has no room for a bid. It is weighed by the share of bid money that is charged, and [counts only after a recent win](bug-losing-flight-price-falls.md).

**Tests.** The script's prices fall to between $9.17 and $9.60, and those of `daily_idle_lowest_cost_price_falls` stay at $40.

**Cost.** One more pass over a campaign's accounts in each look at its price. No format.
