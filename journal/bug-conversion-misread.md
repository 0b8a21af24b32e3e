# A conversion got 204, and was misread or dropped

An independent tester, which was a model, showed these on real processes.

| Script | Before | Now |
|---|---|---|
| `reports_conversion_in_yen_counts_as_dollars` | `value=15000&currency=JPY` counted as $15,000 | 400 |
| `reports_conversion_loses_its_terms` | Orders of $20 counted as $0 when their ampersand was escaped, in five ways | 400 |
| `review_prerendered_page_is_not_counted` | A page that Chromium prerendered and then showed got 204 for a conversion and a pixel, and neither counted | The conversion gets 503 until the page is shown, and the pixel counts |

A bid's eleventh conversion got 204 too, and now gets 409 from format 10 on.

**Cause.** `ConversionTerms.read` refused a list of known misspellings, and passed over all else. Each earlier fix had added one to the list.

**Fix.** A body must be a form. `Parameters.hiding` undoes percent and script escapes, and finds a term in any name or value where it would not be read. The privacy parameters of syncs and pixels go through the same method, in place of a list of their own.
Our first rule also refused a page's own address in an extra parameter, such as `u=https%3A%2F%2Fshop%3Fref%3Dx`. An existing test of syncs showed that to be plain use, so an escaped address's query is passed over. We first matched it with a pattern that took quadratic time on a hostile query, and made that atomic.

A pixel in a prerendered page counts though the page may never be shown, since an image does not ask again. A prerendered click still counts nothing. Two orders that differ only in an extra parameter, such as `order_id`, are still one.

**Tests.** `BrowserInputTest` has 19 more refusals, and `EventsTest` the eleventh. Two of the former's cases had pinned `ref=a%26value%3D5` as a plain `ref`, and are now refusals.

**Cost.** Two or three more matches of a pattern for each parameter of a browser's call. A `ref` that holds `value=` is refused.

**Found after the fix.** Another tester, also a model, showed on a real bidder that `curr_code=JPY` and `currency[code]=JPY` still counted as dollars, and `value[amount]=20` as $0. They now get 400, and `BrowserInputTest` has them. A currency under a name that does not say so, such as `cu`, is still passed over.
