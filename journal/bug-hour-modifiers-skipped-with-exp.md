# Modifiers by hour are skipped for an imp with `exp`

**Found by** an independent tester, a model.

**How it showed.** A campaign at $2 had a factor of 0.25 for each hour of the day, and bid $2 on an imp with an `exp` of an hour. The script is `auction_hour_modifiers_skipped_with_exp`.

**Cause.** A modifier was judged as targeting is, which needs both the bid and the latest showing in its hours. That is careful for a restriction, and the opposite for a discount. `dt` did the same.

**Fix.** `Audience.modifierApplies` judges hours at the time of the bid, as a model does.

**Test.** `PricingTest.aModifiersHourIsThatOfTheBid` in the auction module, which failed first for both fields.

**Cost.** None.
