# A small `lowest_cost` flight kept its full price

**Found by** an independent tester, a model.

**How it showed.** In `daily_lowest_cost_keeps_full_price`, flights of $2 won every bid at $10, on a twelfth of their matches, and still bid $10 after four minutes.

**Cause.** The price falls once a campaign has taken 0.4 of its lead. That counted spent money, while the throttle counts leased money too. Here the lead was about three bids, and two stood leased. So the campaign was throttled, and its controller could not tell.

**Fix.** Up to two leased bids count as lead that is taken. Counting all leased money would have moved the working point of every large campaign, for which the controller was tuned.

**Test.** That script. Its prices are now over 4% lower within a minute.

**Cost.** A campaign whose lead is a few bids aims a little less far ahead.

**Left.** More money than that at idle bidders still slows the fall.
