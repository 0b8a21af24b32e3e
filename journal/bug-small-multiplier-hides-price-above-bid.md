# A price above the bid is charged in full if the multiplier is smaller than reserved

Found by an independent tester, a model. State: Fixed.

**Promise.** M5: a price is charged up to the bid, and the excess is written off and flagged `above_bid`.

**How it showed.** In `money_small_multiplier_hides_price_above_bid`, a campaign bids a CPM of $10 on an imp with a multiplier of 100. The notice bills 10 impressions at $50. The advertiser is charged $0.50, five times its bid for them, with no flag. If the request says 10, the same notice is charged $0.10 and flagged. No budget is passed.

**Cause.** `NoticeUrls.readWin` hands on only the product of price and multiplier, and `RecordedWin.priceNanoUsd` limits that by the whole reserve. The bid for the impressions won is worked out only for an unpriced win, which would be charged $0.10 here.

**Relatives.** An exchange in euros does the same. An unpriced notice for 3 of 100 impressions, and then a price with no multiplier, is charged for all 100, since the first multiplier is not kept.

**Fix.** A notice carries its stated multiplier where that matters, and the charge is limited by the bid for so many impressions. A win that may be repriced keeps the multiplier, in `Stated`. `RecordedWin.complete` joins one notice's price to another's multiplier, in either order.

**Tests.** `MultiplierTest`, written with the fix, and the script. The simulator's `MULTIPLIERS` scenario bills some wins for half an impression, and has a mutant without the limit. It does not join two notices.

**Cost.** Format `STATED_MULTIPLIERS`, and about 15 more bytes in the books for each unpriced screen. A joined cost is rounded up twice, so it can be a little above the exact one: a nano-dollar, unless more was billed than reserved. A win that is refused past the horizon is not joined. A bidder that does not know its shard to be at format 8 sends no multiplier.
