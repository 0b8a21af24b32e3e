# Bug 47: markup that loads over HTTP bid on `secure: 1`

**Found by** an independent tester, which was a model, with `auction_insecure_markup_bids`.

**Cause.** The search wanted the letters `http://` as they stand, in the places where HTML usually has them. Browsers need less: one slash, none, backslashes, or a line break in the scheme.

**Fix.** Escapes of scripts and URLs are decoded first, and `http:` counts before any slash or dotted name. An SVG's styles, a VAST's attributes and an encoded `HTMLResource` are searched.
The W3C's address is exempt only where it looks like a name space or a document type.

The note proposes to count `http:` before anything. We did not, since nearly every ad tag compares `location.protocol` with `"http:"`. The VAST attributes that hold a registry's name are exempt for the same reason.

**Test.** Thirteen rows of `CreativeTest`, which failed first, and four that must stay secure.

**Not solved.** A script can build a URL from pieces, or from base64, and no search will see it.

**Cost.** A stored creative that is now found insecure gets a warning, and loses its bids on secure pages.

## What the fix broke

A second tester, also a model, found three faults in it.

- **Secure banners lost their bids** (`auction_secure_markup_refused`). I had decoded percent escapes everywhere, so a `%20` ended an HTTPS URL and its encoded landing page looked like a load. That is how most tags are written, and my four secure rows had no such tag.
  `Escapes` now decodes each kind only where a browser would: percents in `data:` and `javascript:` URLs and in strings that a script decodes, and CSS escapes in `url()` and `@import`.
- **Seven more spellings still bid** (`auction_insecure_markup_still_bids`): CSS escapes, octal, and entities that are decoded a second time.
- **A bulk edit took four times as long** (`auction_markup_slows_indexing`), since the quick check tried five patterns at every character. It now begins with a class of four rare ones, and the bidder's CPU for 10,000 campaigns fell from 6.5 s to 2.7, against 2.4 before the fix.

Sixteen of 19 new rows of `CreativeTest` failed first. No browser was run; the rows follow the standards.

A third tester, a model too, found four more secure ads that the last release bid with (`secure_markup_refused`): an inline SVG as `encodeURI` writes it, `url.replace(/^http:/, …)`, a script's key `data:`, and a VAST companion whose tag has `%20`.
The decoded text of an inline URL had been searched beside the raw one, where it should replace it. A regular expression's last slash had counted as a URL's first, any `data:` as a data URL, and every `HTMLResource` as encoded.
Documents in base64 and the W3C's badges, which did load, now count. Twelve of 16 new rows failed first. Each round of this fix has cost a round of false alarms, so try any further change on real tags first.
