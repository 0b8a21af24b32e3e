# Campaigns whose prices round to one step did not share

**Found by** an independent tester, a model. It was the known cost of [an earlier fix](bug-price-step-stops-tied-campaigns.md).

**How it showed.** At a step of a cent, a campaign of $2.001 took 300 of 300 imps from one of $2.00, though both bid $2.00. The script is `wire_price_step_ties_never_share`, and now gives 154 and 146.

**Cause.** `Shortlist` tied only equal bounds, and the first match that bid its rounded bound won at once.

**Fix.** `Candidates` goes on down the lists to the foot of the step, and draws among all that it has found, without reading their rows. So the earlier fix holds: only the drawn campaign is matched.

Our first design would have broken the rule that an agreed price goes to the highest `bid_cpm`, for two campaigns within one step. So where an imp has a deal with an agreed price and the tied bounds differ, all the tied are matched and ranked.

**Tests.** `CurrencyTest.campaignsWhosePricesRoundToOneStepHaveEqualChances`, with plain, modified and paced prices in two currencies, and `withinAStepAnAgreedPriceStillGoesToTheHighestBidCpm`.

**Cost.** An exchange without a `price_step` pays a rounding and a comparison for each tie. With one, every posting within the highest step is listed, as equal prices always were. That was not timed.
