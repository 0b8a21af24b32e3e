# A browser's signals were half read

An independent tester, which was a model, showed the first three on real processes. A reviewing model found the last by reading.

| Fault | Cause | Fix |
|---|---|---|
| A pixel stored a visitor who had refused TCF purpose 3, who was then retargeted in 20 of 20 requests (`review_pixel_profiles_without_purpose_3`) | Pixels were judged as bid requests are, by purposes 1 and 4 | A pixel needs purpose 3 too, in a TC string, in its publisher's restrictions, and in the European and Canadian sections of a GPP string |
| `Sec-GPC: 1, 1` stopped a bid's targeting and not a pixel, and a 1 on a second line stopped neither (`review_gpc_header_is_read_two_ways`) | The rule was written twice, and both read only the first line | `PrivacyHeaders` is the one rule, for `DNT` too, on `Request.foldedHeader` |
| A browser whose cookies came in two lines got a new id (`reports_second_cookie_header_resets_id`) | The same first line | Every line is searched, and a comma ends a cookie too |
| A beacon that needs a preflight never sent its win | `OPTIONS` on a notice's address got 405 | It gets 204, and names the origin and the headers that were asked for. A beacon has credentials, so the wildcard that conversions had would not do for either |

We thought of asking a pixel for purposes 1 and 3 alone. It keeps 4 as well, since an audience serves only to choose ads, and dropping a condition would store visitors who are not stored today.

A pixel also passes over a cache buster now. It still refuses other parameters, because `gpdr=1` must not pass for no signal. So a buster must have one of its usual names, or be a number of four digits or more.

**Tests.** `PixelEndpointTest`, `SyncEndpointTest` and `RouterTest` have each case.

**Cost.** A bid request that has `Sec-GPC` makes two more small objects. One without it runs no new code but the clearing of a flag.
