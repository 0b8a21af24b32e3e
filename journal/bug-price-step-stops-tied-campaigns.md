# A price step stops the bids of thousands of equal campaigns

**Found by** an independent tester, a model. It came with `price_step`, and was never released.

**How it showed.** At a Google exchange in euros, 5,000 matching campaigns at one `bid_cpm` bid on 79 of 500 requests, and 20,000 on none. The script is `auction_price_step_stops_tied_campaigns`.

**Cause.** `Ranking` gives a match at once only if it bids its ceiling. A rounded price is under that, so the whole tie was matched first, and the time ran out. A price that is capped at a million units did the same.

**Fix.** The ceiling is rounded in the same way for that comparison. The script's 10,000 campaigns then bid on 496 of 500.

**Test.** `CurrencyTest.aRoundedPriceDoesNotHaveAllEqualCampaignsMatched` in the auction module, whose three cases fail without the fix. Its first form failed with the fix too, since merely listing 5,000 campaigns is enough work to read the clock. It has 2,000.

**Cost.** Of two ceilings that round to one price, the higher goes first, as it does without a step.
