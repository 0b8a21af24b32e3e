# After a cut below `min_bid_cpm`, another fleet refused the whole export

**Found by** an independent tester, a model, with `admin_export_refused_after_price_cut`.

**How it showed.** One of three campaigns had a minimum of $1, and its price was cut to $0.80. A new fleet took none of the three, with "min_bid_cpm must not be more than bid_cpm".

**Cause.** `PricingJson.checkMinimum` allowed such a minimum only beside a stored campaign that has it.

**Fix.** A new campaign that has a `version` was stored elsewhere, and may have it too. `bid_cpm` prevails.

**Left alone.** A list entry that an older release stored, and that can never match, is still refused by another fleet. A copied row has a version too, and must not bring in a block that blocks nothing.

**Tests.** `ModelsTest.anotherFleetTakesAnExportWhosePriceWasCutBelowItsMinimum` failed first, for CSV and JSON Lines.

**Cost.** None.
