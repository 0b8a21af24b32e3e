# A fresh bidder served with an overwritten signing key

**Found by** an independent tester, which was a model.

**How it showed.** After `config keygen` had remade a missing key, an added bidder and the old one gave 403 to all of each other's wins.

**Cause.** Only a bidder's own disk knew which value an id stood for.

**Fix.** Every bidder links to every broker, so brokers are the witnesses. Bidders tell them their fingerprints (`KeyFrame`, `KeyWitness`). A bidder with a key that its disk does not know asks at its first permit (`KeyCheck`), and stops if the others have only other values. Until then it is unready, answers 503 to what it can't verify, and records nothing, so it starts once the file is put right.

A fingerprint in the token, with 503 on a mismatch, was rejected: the wrong bidder would go on bidding, and an exchange that never retries would still lose wins. The ledger would remember better than brokers do. As it is, nothing is noticed if every bidder's disk is new and every broker has restarted.

**Tests.** `KeyCheckTest`, `KeyWitnessTest` and `RouterTest`.

**Cost.** A new frame between bidder and broker, sent from format 6, and one round trip at a first start.
