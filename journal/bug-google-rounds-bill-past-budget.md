# The `google` profile bid fractions of a cent, which Google rounds up

**Found by** an independent tester, a model.

**How it showed.** In `auction_google_rounds_bill_past_budget`, a campaign bid $0.2025 and was billed $0.21. A budget of $0.01 was billed $0.01029. The rule is from Google's older protocol. The tester found no source that states it for OpenRTB, and the script plays it.

**Cause.** Prices had six decimals at every exchange, so such a bid did not reserve its highest price.

**Fix.** An exchange has a `price_step`, which is 0.01 under `google`. `CampaignRules` rounds the price down to it before the floor and the other campaigns are compared. A deal's agreed price is rounded up, since a lower bid would miss it, and must still fit under `bid_cpm`.

We first meant to widen `Conversion`'s own step. That rounds floors up too, and would have doubled a floor of half a cent a second.

**Tests.** `CurrencyTest.anExchangeIsBidOnlyWholeStepsOfItsOwn`.

**Cost.** Bids there are up to a cent lower, and one under a cent is not made. The step is not looked up by currency: an account whose billable unit is larger must state it.
