# A small `lowest_cost` flight that wins nothing lowered its price

State: Fixed.

**Found by** an independent tester, a model. It came with [the fix for flights that win](bug-small-flight-keeps-full-price.md).

**Promise.** The price rises when a campaign falls behind, its wins stop, or lost bids hold most of its money (P15).

**How it showed.** In `daily_losing_flight_price_falls`, flights of $2 lose every bid on an exchange with `billing_window: 1h`. In 150 s their prices fell from $10 to between $7.58 and $7.70. They stayed at $10 with no billing window, and at b3ad4fd6.

**Cause.** `Throttle.leadUsed` counted leased money while a campaign skipped matches, weighed by `chargedShare`. In a long window no bid is yet known to be lost, so that share stays high.

**Fix.** Leased money counts only while the campaign has had a win of late. Without one, the share is a caution of the throttle's, and no evidence.

**Tests.** The script, which failed first, now keeps $10. `daily_lowest_cost_keeps_full_price` still falls, to between $9.42 and $9.55 in 103 s.

**A relative,** which b3ad4fd6 has too. In `daily_unwon_bids_lower_price`, `even` campaigns of $5 a day bid for 15 s on that exchange, and win nothing. With no more traffic, two of three fell from $40 to about $31. Their open bids alone took their lead. So `PriceController` now lowers no price without a recent win. That script failed first, and `LowestCostTest` still passes.

**Cost.** A price begins to fall only once a win is heard, which is late on an exchange that bills late.
