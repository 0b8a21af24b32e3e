# A video that can't bid takes its banner's turns

**Found by** an independent tester, a model.

**How it showed.** An exchange billed video for three hours, and each imp took either format. A campaign with both bid on 104 to 112 of 200 imps, once its long window was out of money or past `max_billing_window`. The script is `auction_long_window_creative_blocks_banner`.

**Cause.** A creative was drawn before its window, its size and its money were judged, and a refusal ended its campaign's turn.

**Fix.** A refusal rules out the formats of that window in the `Fit`, or the one creative if it was too large for the answer, and the campaign is matched again. It keeps its turn if the price is as high. A new draw would halve its share against an equal rival.

**Tests.** `BillingWindowsTest`, where the banner had 47 of 1,000 imps and is due 500, and `CostlyCampaignsTest`, where a small ad left 44 of 128 imps empty.

**Cost.** One more match for a refused campaign, only where an imp has several windows.
