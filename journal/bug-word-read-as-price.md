# `NA` in a notice is read as a CPM of $4

State: Fixed.

Found by an independent tester, a model. It came with [the reading of base64](bug-unreadable-price-macro.md).

**Promise.** M6 and M11: an unreadable price is charged at the bid and flagged `unpriced`, and a readable one then corrects it. R34: an advertiser is never charged more than the exchange bills.

**How it showed.** In `auction_word_read_as_price`, a notice has `price=NA`, and a second one the real CPM of $1. The win is charged $0.004 with no flag, and the second notice changes nothing. After `N/A` it ends at $0.001.

**Cause.** `PriceFormat.withoutBase64` decodes any word that starts with L to O, whatever the exchange's macro is. Java's decoder needs no padding and ignores spare bits, so `NA` is `4`.

**Relatives.** `No` is read as $6, and `OK` as $8.

**Wrong guesses.** `NULL`, `None`, `NaN` and `Nil` decode to no number, and are flagged.

**Fix.** Text of under four characters is decoded only if the exchange's macro asks for base64.

**What failed.** The first fix asked that of all unpadded text. A second tester, a model, showed that any new price setting then hid open bids' prices, as `under` dropped the macro. It now keeps it.

**Tests.** Three rows of `PriceFormatTest.unknownPrices`, which fail without the fix.

**Cost.** If the macro is changed while bids are open, such a short price is charged at the bid, with a flag.
