# A bidder signed with a key that the ledger had not pinned

**Found by** a reader, which was a model.

**How it showed.** A bidder that got a wrong value for a new key, with a fingerprint to match, before the ledger had pinned that id, signed with it for good. Its wins got 403 at the others. `keys_wrong_value_in_rotation` shows it on real processes.

**Cause.** A bidder asked the books only about a key that its own notes lacked, and took the absence of a pin for agreement.

**Fix.** A key signs only while the ledger pins it to the bidder's value. Listing when a pin can be absent or old showed the rest of the kind.

| Case | Before | Now, in `KeyCheck` |
|---|---|---|
| A first start, or a ledger that lacks the file | Signed at once | Waits, unready, for the pin |
| A rotation that reaches a bidder first | Signed with the new value | Signs with the last key until the new one is pinned to its value |
| A bidder returns with its old files after its key was retired | Signed, as its notes had the key | Does not bid. Notes count only while the books have no pins at all |
| A bidder lacks a key that others sign with | 403 | 503 |

Stopping a running bidder at a dispute was rejected, since one wrong file at the ledger would end every bidder in a rotation. Falling back to any pinned key was rejected too, since that may be one that has only just been added.

**Left out.** An earlier version also compared keys through the brokers while the ledger was at format 6, which pins nothing. That format is now two releases old, so there the files still count, as they did in 0.3.0-beta.2.

**Test.** `KeyCheckTest` has each case. `CredentialsTest` now waits for a new key's pin, and for a retired key's 403, which is a 503 until the ledger has dropped it too.

**Cost.** A fresh bidder does not bid until most ledger nodes have `signing.fingerprints`, which the manual already asked for.
