# A small `lowest_cost` campaign's price fell while it had no traffic

**Found by** an independent tester, a model. It was a regression, as 996f03a2 passes the script.

**Promise.** The price rises, as far as `bid_cpm`, when there is no traffic (`docs/prices.md`).

**How it showed.** In `daily_idle_lowest_cost_price_falls`, campaigns of $1, $2 and $5 a day each lost one bid at $40. After 150 s with no request, their prices were $32 to $34. With a hundred times the budgets they stayed at $40.

**Cause.** `Throttle.leadUsed` counted two standing bids as lead that is taken, and those exceeded the whole lead.

**State.** That change is undone and the script passes, so [the older bug](bug-small-flight-keeps-full-price.md) is open again.
