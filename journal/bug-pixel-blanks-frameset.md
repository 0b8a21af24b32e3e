# Our pixel blanks an ad that is a frameset

**Found by** an independent tester, a model, with `auction_pixel_blanks_frameset`. A tracker should leave its ad as it was.

**How it showed.** Under `billing_notice: markup`, Chromium parsed the answer into a page with our pixel and no frame. So the advertiser would pay for an empty ad. The answer of 996f03a2 kept the frame and lost the pixel. Such ads are rare.

**Cause.** The pixel now comes first, and HTML ignores a `frameset` that follows an `img`.

**Relatives.** [Untidy markup swallowed our tracker](bug-markup-swallows-tracker.md).

**Fix.** A frameset has no place for a pixel, so it does not bid where only the markup bills. We had thought of framesets when we moved the pixel, and wrongly passed over them as rare.

**Test.** `ExchangeRulesTest.aFramesetCanTakeNoPixelAndSoDoesNotBid`.

**Cost.** Such an ad loses those exchanges, where it was never charged.
