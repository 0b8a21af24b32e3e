# A fresh bidder served with an overwritten signing key

**Found by** an independent tester, which was a model.

**How it showed.** After `config keygen` had remade a missing key, an added bidder and the old one gave 403 to all of each other's wins.

**Cause.** Only a bidder's own disk knew which value an id stood for.

**Fix.** Every bidder links to every broker, so brokers are the witnesses. Bidders tell them their fingerprints (`KeyFrame`, `KeyWitness`). A bidder with a key that its disk does not know asks at its first permit (`KeyCheck`), and stops if the others have only other values. Until then it is unready, answers 503 to what it can't verify, and records nothing, so it starts once the file is put right.

A fingerprint in the token, with 503 on a mismatch, was rejected: the wrong bidder would go on bidding, and an exchange that never retries would still lose wins. The ledger would remember better than brokers do. As it is, nothing is noticed if every bidder's disk is new and every broker has restarted.

**Tests.** `KeyCheckTest`, `KeyWitnessTest` and `RouterTest`.

**Cost.** A new frame between bidder and broker, sent from format 6, and one round trip at a first start.

## What the first fix missed

A running bidder does not link to a broker that was added after its start. Another independent tester, also a model, added a region. Its bidder asked only the new broker, took the empty answer for agreement, and served with the wrong value.

`KeyCheck` now asks every broker, and waits up to 5 s for those that are silent. If a late one's first answer is against it, the bidder still stops, and takes the value off its disk and its brokers. Waiting without end was rejected, as one dead broker would keep every new bidder out. Passing at the first answer that agrees was rejected too, as two new bidders would vouch for each other.

Two relatives went with it. `KeyWitness` remembered for an hour a value that a bidder had only asked about, so the new broker would have refused the right one. And a bidder that had not passed could bid, if it was sent requests while unready.

**Tests.** `KeyCheckTest`, `KeyWitnessTest.aValueThatWasOnlyAskedAboutGoesWithItsBidder`, `RouterTest`, and the script `keys_new_region_passes_wrong_key`.

**Cost.** A first start takes up to 5 s longer while a broker is out of reach. A wrong bidder that is cut off from all the old brokers serves until it reaches one, and only logs an error if it has restarted by then.

## The restart

The record did not say whether a value had been put to every broker. It now marks one that has not, with a second empty file, so a silent broker's first answer stops the bidder after a restart too.
Leaving such a value unrecorded would have been simpler, but one dead broker would then have switched off the check against an overwritten file. An older build deletes the mark as a retired key.

**Tests.** `KeyCheckTest.aSilentBrokerIsStillHeededAfterARestart`, which failed first. The earlier expected failure could never have passed: but for its names, it was the case of a right bidder that meets a wrong one. It now shows the silent broker.

**Cost.** While a broker stays out of reach, a right bidder that was added meanwhile stops at a restart if another broker then knows only a wrong value.
