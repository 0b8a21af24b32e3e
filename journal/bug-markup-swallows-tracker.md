# Untidy markup swallowed our tracker

**Found by** an independent tester, which was a model, with `auction_markup_swallows_tracker`.

**How it showed.** Under `billing_notice: markup`, four ads were shown and never charged. Three banners left an `iframe`, a `noscript` or a comment open. One sound VAST had a vendor's `Impression` inside its `Extensions`.

**Cause.** The pixel went at a banner's end, in whatever state that left the parser. The VAST impression went before the first `Impression` at any depth.

**Fix.** The pixel goes first, after any doctype, since a doctype that follows an element is ignored and the ad would then be laid out in quirks mode. In VAST, only the children of `InLine` or `Wrapper` count. A billing macro in a comment no longer counts as a tracker. A VAST whose child element never closes has no place, and so does not bid at such an exchange.

Closing whatever the ad left open was the other way. It needs a whole HTML parser to agree with each browser, and the start needs none.

**Tests.** Twelve cases of `ExchangeRulesTest`, which parses the answer with jsoup, failed before the fix. No browser was run.

**Cost.** An ad's script that takes the page's first `img` now gets ours.
