# A deal that was priced by the second was bid above its agreed price

**Found by** an independent tester, a model.

**How it showed.** A fixed-price deal of ¥10 a second got ¥301 for a 30 s ad, at an exchange with `price_step: 1`. Of 40 prices, 31 were wrong.

**Cause.** `Floor` converted the price of one second and rounded it up, and the duration multiplied that error. An auction's floor by the second was too high in the same way.

**Fix.** That price stays in its own currency. It is multiplied first, and converted once.

**Tests.** `CurrencyTest.aDealThatIsPricedByTheSecondIsBidAsItWasStated`, which failed first with 11,656 for 11,655, and `auction_per_second_deal_bids_over_agreed_price.py`.

**Cost.** One conversion for each ad that is held against such a floor, where there was one for the request. Dollars at an exchange that is bid in dollars have none.
