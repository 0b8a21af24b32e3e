# An erasure misses the lists of an earlier user key

State: Fixed, but for what is left below.

**Found by** an independent tester, a model, from an earlier tester's lead.

**Promise.** An erasure takes its user out of every list, and no rebuild brings the user back.

**How it showed.** `user_key_file` was missing where `config keygen` ran, so that made a new key, with no warning. Nodes took it up at once. A user was then erased, with `erased: true`.
The operator put the old key back, and the user was targeted in 38 of 40 requests. The ledger's list had never lost the hash.

**Cause.** `ErasureRoute` hashes the id under the present key alone. `UserBook` keeps the lists of other keys, and `UserFeed` feeds them again when their key returns.

**Relatives.** `Credentials.createSecrets` makes a missing user key anew for a fleet that exists, which it refuses to do for a signing key. In another run that lifted a full cap at once.
By reading, a backup from before a deliberate change, restored with its own key, also brings back everyone who was erased under the new one.

**Fix.** While a list of another key exists, an erasure is carried out under the present key but answered 409, with those lists' names. The relatives, and wins counted under the old key, are not covered.

**Script.** `keys_old_user_key_undoes_erasure`.

**Cost.** After a change of the user key, every erasure gets 409 until each old list is uploaded again, is deleted or expires.
