# A macro in a `click_url` is accepted and never filled

**Found by** an independent tester, a model.

**How it showed.** Clicks led to `https://acme.example/sale?id=${AUCTION_ID}`. The script is `auction_click_url_macro_unfilled`.

**Cause.** The page is signed into our click address, where no exchange sees it. `Flaws` did not look at the field.

**Fix.** A write may not bring in `${…}`, `%%…%%` or one of our own macros there. `=[WORD]` and `{word}` have a warning, since a page's own parameters can look like that. Our macros are refused in a `preview_url` and a native text too, where nothing fills them. A stored one never stops an edit.

**Test.** `FlawsTest.aMacroThatIsNeverFilledIsRefused`.

**Cost.** An export that has such a macro must be mended before another fleet takes it.

**A regression.** A tester, a model, saw `?utm_source=TAMBERLANE_DSP` refused as a misspelt macro. Our name as a parameter's plain value now passes, unless it ends in `URL`. `FlawsTest` failed first.
