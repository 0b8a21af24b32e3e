# A bidder that missed a key's rotation refuses true wins as it starts

State: Fixed. [A later entry](bug-keys-change-under-the-fleet.md) covers what is left below.

**Found by** an independent tester, a model.

**Promise.** A bidder whose keys are not exactly those that are pinned answers 503, in place of 403, to a notice that it can't verify.

**How it showed.** A bidder was down while key 2 was added and began to sign, and came back with its old fleet file. Wins of key 2 got 403 until it first heard the ledger, and an exchange does not send those again.
That took 0.2 s with a broker up. With none it lasted as long as the outage, while `/readyz/notices` passed.

**Cause.** Before any pins are heard, `KeyCheck.isAgreed` goes by the data folder's notes, and `choose` compares their number with that of an empty set of pins. So `hasEveryKey` is true. The notes prove the values of the keys that the bidder has, but not that the fleet has no others.

**Relatives, from reading.** A running bidder that is cut off throughout a rotation goes by its old pins in the same way.

**Fix.** Until it has heard pins, a bidder answers 503 to a token that names a key id which it lacks. The bidder that is cut off throughout a rotation is not covered (`KeyCheckTest`). That needs pins to grow stale, and then every forged notice would get 503 in an outage.

**What failed.** The first fix answered 503 to every token that it could not verify meanwhile. That broke the promise that a forged notice gets 403, and three scenarios of the promise check caught it at restarted bidders. A bad signature under a key that the bidder has is forged whatever the pins say.

**Tests.** `keys_returning_bidder_refuses_wins`, and `NoticeUrlsTest.beforeThePinsOnlyAnotherKeysTokenMayBeOurs`, which came with the repair.

**Cost.** Until a bidder has heard the ledger's pins, notices under a removed or invented key id get 503 too.
