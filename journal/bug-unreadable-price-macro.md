# A `price_macro` that could not be read was accepted, and every win was charged at its bid

**Found by** a reader of the docs, a model. The manual listed it under "Not supported".

**Cause.** Only the macro's characters were checked.

**Fix.** The manual's own example, `${AUCTION_PRICE:B64}`, is now read. Digits in base64 start with a letter, so no plain price looks like one, and tokens need no new term, which an older bidder would have misread.
Without `price_encryption`, a bidder and `config check` refuse any other encoding, `%%WINNING_PRICE%%`, and OpenRTB's macros for other things. An exchange's own macro can't be judged before its notices come, so `ExchangeSendsNoPrices` stays.

**Tests.** `SettingsCheckTest` and `NoticeUrlsTest.pricesAWin`.

**Cost.** A bidder no longer starts on a fleet file that has such a macro, so run `config check` before the upgrade.
