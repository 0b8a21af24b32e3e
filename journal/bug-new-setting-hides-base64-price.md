# A new verification macro makes open bids’ base64 prices unreadable

State: Fixed.

Found by an independent tester, a model.

**Promise.** R34: an advertiser is never charged more than the exchange bills.

**How it showed.** In `auction_new_setting_hides_base64_price`, an exchange with `${AUCTION_PRICE:B64}` gets a verification macro while a bid is open. Its win of $0.0025, sent without padding, is charged $0.01. b3ad4fd6 charges $0.0025.

**Cause.** `PriceFormat.under` puts the standard macro in place of the one that is set, and `withoutBase64` now goes by the macro.

**Relatives.** From reading, a change of the unit does the same.

**Fix.** It came with our fix of [words read as prices](bug-word-read-as-price.md). `under` now keeps the macro, and only text of under four characters depends on it.

**Tests.** `PriceFormatTest.aShortPriceInBase64IsReadWhereTheMacroAsksForIt`, and the script, which failed first.

**Cost.** None beyond that fix's.
