# A price above the bid is charged in full if the multiplier is smaller than reserved

Found by an independent tester, a model. State: Open.

**Promise.** M5: a price is charged up to the bid, and the excess is written off and flagged `above_bid`.

**How it showed.** In `money_small_multiplier_hides_price_above_bid`, a campaign bids a CPM of $10 on an imp with a multiplier of 100. The notice bills 10 impressions at $50. The advertiser is charged $0.50, five times its bid for them, with no flag. If the request says 10, the same notice is charged $0.10 and flagged. No budget is passed.

**Cause.** `NoticeUrls.readWin` hands on only the product of price and multiplier, and `RecordedWin.priceNanoUsd` limits that by the whole reserve. The bid for the impressions won is worked out only for an unpriced win, which would be charged $0.10 here.

**Relatives.** An exchange in euros does the same. An unpriced notice for 3 of 100 impressions, and then a price with no multiplier, is charged for all 100, since the first multiplier is not kept.
