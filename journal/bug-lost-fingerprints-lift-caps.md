# Lost fingerprints let a fleet take another user key

An independent tester, which was a model, deleted `signing.fingerprints` and put another value in the user key's file. `config keygen` pinned it, the running nodes took it up, and a user with a full cap got 40 of 40 bids (`known_k82_lost_fingerprints_lift_caps`).

**Cause.** That file was the user key's only pin. Making it anew also forgot how long a retired signing key must stay.

| Option | Verdict |
|---|---|
| `config keygen` refuses to pin a user key for a fleet that has certificates | It can't tell the right key from a wrong one, so it would need a flag that operators learn to pass. Nodes would still take a wrong key with no file at all |
| The books change their key only if the votes list the old one as revoked | It needs a new field in each vote, and the nodes would already hash under the wrong key |
| **Each node notes the pin in its data folder, as bidders do for signing keys** | Chosen. It holds at a reload and at a start |

**Fix.** `UserKeyNote` refuses another value unless the fingerprints revoke the noted one. With the pin lost, `--revoke user-key` can't name the old value, so it writes `unknown`, which any node accepts. A file that is there and pins no user key still leaves it unpinned.
After such a loss, `config keygen` gives every listed key but the signer its whole wait again. That wait is now 31 days, which is a conversion's 30 and a day for files that are copied late.

**Tests.** `NodeTest.takesAnotherUserKeyOnlyOnceItsOwnIsRevokedThoughTheFingerprintsAreLost` and `ConfigCommandTest.lostFingerprintsShortenNoKeysWait`.

**Cost.** One small file in each ledger node's and bidder's folder. A fleet that is rebuilt on empty disks, with lost fingerprints and a wrong key, has no note. Its audiences then show their warning, and its caps start from zero.
