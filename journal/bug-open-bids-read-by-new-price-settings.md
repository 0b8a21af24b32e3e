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
