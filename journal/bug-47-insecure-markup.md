# Bug 47: markup that loads over HTTP bid on `secure: 1`

**Found by** an independent tester, which was a model, with `auction_insecure_markup_bids`.

**Cause.** The search wanted the letters `http://` as they stand, in the places where HTML usually has them. Browsers need less: one slash, none, backslashes, or a line break in the scheme.

**Fix.** Escapes of scripts and URLs are decoded first, and `http:` counts before any slash or dotted name. An SVG's styles, a VAST's attributes and an encoded `HTMLResource` are searched.
The W3C's address is exempt only where it looks like a name space or a document type.

The note proposes to count `http:` before anything. We did not, since nearly every ad tag compares `location.protocol` with `"http:"`. The VAST attributes that hold a registry's name are exempt for the same reason.

**Test.** Thirteen rows of `CreativeTest`, which failed first, and four that must stay secure.

**Not solved.** A script can build a URL from pieces, or from base64, and no search will see it.

**Cost.** A stored creative that is now found insecure gets a warning, and loses its bids on secure pages.
