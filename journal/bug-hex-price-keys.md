# Price keys in hex were read as base64

**Found by** an independent tester, which was a model, with `auction_hex_price_keys_overcharge`.

**How it showed.** With keys in hex, which is one of OpenX's two forms, `config check` passed. A win of $0.0005 was then charged at its bid of $0.002.

**Cause.** 64 hex digits are also base64, of 48 wrong bytes, and `PriceCipher` refused only an empty key. A key that was cut short in copying passed too.

**Fix.** A key must have the 32 bytes of Google's scheme. That makes the two forms unambiguous, so both are read.

**Tests.** `PriceFormatTest` decrypts Google's published example with its keys in hex, and refuses four short keys. They were written with the fix, so the script is the test that was seen to fail.

**Cost.** A fleet file with a key of another length is now refused, and the changelog says so.
