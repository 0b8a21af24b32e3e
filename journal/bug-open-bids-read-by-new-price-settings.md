# Open bids were read by their exchange's new price settings

**Found by** an independent tester, which was a model, with `auction_new_price_settings_misread_open_bids`.

**How it showed.** An exchange's `price_unit` or `price_encryption` changed while a $2 bid was open. Its bill of $0.0005 was then charged at $0.002 or at a nano-dollar, and once $499.998 was written off.

**Cause.** `NoticeUrls` took the unit and the cipher from the present settings, by the exchange's name. The URL had been written for the old ones.

**Fix.** The token carries one number with the unit, whether the price is encrypted, and whether the URL has a scan mark. That also mends a renamed exchange and a removed `verification_macro`. A bid that asked for an encrypted price takes no plain one, even once the keys have gone, since anyone who sees its URL could write that.

We thought of also trying the present cipher on a price that the bid's terms can't read. It would help only an exchange that starts to encrypt under an unchanged macro, and we left it out.

**Tests.** Seven cases of `NoticeUrlsTest` failed before the fix.

**Cost.** One byte in each token. Correcting a *wrong* `price_unit` now takes hold with the next bid, and no longer with the next notice.

## Keys that have been replaced

That fix left the keys themselves. Once they were replaced or removed, the wins of open bids were charged at their bids.

| Way | Verdict |
|---|---|
| A setting that lists the earlier keys | Not built. An operator who forgets it has the same bug. |
| Each bidder remembers them in its folder | Not built. Any bidder takes any notice, and a new one never had them. |
| **The win URL carries them** | Chosen. They are hidden under HMAC-SHA512 of the token, by its signing key. So keys that were replaced because they leaked can't set another bid's price. |

The present keys are tried first, so a URL without a seal is read as before.

**Tests.** `NoticeUrlsTest.aPriceIsReadWithTheKeysOfItsBidThoughTheyHaveBeenReplaced`, which was expected to fail, and `theKeysOfOneBidSetNoOthersPrice`.

**Cost.** Only at an exchange that encrypts: 92 characters, one HMAC and a little garbage for each win URL, which we did not time. Whoever has a signing key and one of its URLs has the price keys too. Bids of an older build have no seal. Keys that are installed before the exchange uses them still read nothing until it does.

## Keys that come before the exchange uses them

With one pair of keys in the settings, no moment was right for a change. Installed early, the new pair read nothing until the exchange switched, and installed late it read nothing afterwards. Each win in between was charged at its bid. The seal did not help, since it holds the keys that were installed at the bid.

`price_encryption` now takes a list of two pairs, and a price's own signature says which one applies. The URL has a seal for each pair. Sealing only the first would have made the order matter, and an operator who guessed it wrongly would have lost the prices of open bids on removing the old pair. The second seal has a pad of its own, since two pairs under one pad give each other away. A bidder of 0.3.0-beta.3 reads the first seal and passes over the second.

**Tests.** `NoticeUrlsTest.eitherOfTwoPairsOfKeysReadsAPriceAndStillDoesOnceBothAreGone` and `eachPairIsSealedUnderAPadOfItsOwn`. The old code has no way to state two pairs, so they could not be run against it.

**Cost.** 92 more characters in each win URL while two pairs are listed.
