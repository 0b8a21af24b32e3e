# Bug 46: copies and odd addresses of a site, private page codes, and ids such as `7.0` passed blocks

**Found by** an independent tester, which was a model, with `auction_page_addresses_fail_open`, `auction_private_page_codes` and `auction_untidy_ids_differ`.

**Addresses.** A host that serves only copies counted as an ordinary site whenever its pattern did not match. It now hides the site. A page with no readable host counted as safe, and now hides it too, unless another field names one.
That exception matters, since frames really send `about:srcdoc` beside a good domain. But it would have let `blob:https://bad.example` through, so the address behind such a prefix is read first.

**Codes.** A vendor's number was looked up as if it were public, and made the page look known. It may still block, and no longer counts as knowledge unless the exchange's settings map it.

**Ids.** An unquoted whole number is now its digits, in the one place where all text is read, so seats, deals and genres are covered too. The comparison with Jackson failed on that at first, and now reads the scalar as written.
`"skip": ""` is absent, and a `skip` that makes no sense allows no skipping, where the general rule for flags had made it allow it.

**Test.** `MisshapenValuesTest`.

**Cost.** No bids from campaigns with blocked sites on the translators' and archives' own pages. A request id of `7.0` comes back as `7`.
