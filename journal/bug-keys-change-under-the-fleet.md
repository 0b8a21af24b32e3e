# Keys that went, or changed, while the fleet still needed them

Three faults had one cause: `signing.fingerprints` knew which value each listed signing key had, and nothing else about the fleet's keys. All were found by models, the first two by scripts on real processes.

## A signing key was removed while its bids were open

`config check` passed the removal, and five timely wins got 403. The runbook said to wait seven hours, and nothing enforced it.

| Who knows that a key is still needed | Verdict |
|---|---|
| Each bidder, by a note of when it last signed | The first design. It is exact for a bidder that keeps its disk. But `config check` on the operator's machine sees no notes, and a bidder on a fresh disk would start and refuse the wins. Not built |
| The books | They would need each bidder's signer, a new stored field, and a way for `config check` to ask. Not built |
| A bidder keeps the removed secret, and goes on verifying | It would put secrets into data folders, and make a leaked key hard to be rid of. Not built |
| **The file of fingerprints** | Chosen. `config keygen` already runs at each step of a rotation, and its file reaches every bidder and ledger node |

The file names the signer, and for a key that has stopped, the time of its last notice. `config keygen`, `config check`, and a bidder's reload and start all refuse a fleet file that lacks such a key.
The way out for a leaked or lost key is `config keygen --revoke ID`. We first meant it to be a setting, but the last release refuses unknown settings, and a setting stays behind after its one use.

A ledger node does not refuse that file, and our first plan left its vote alone. But it would then have unpinned the key that the bidders still sign with, having refused the same file, and all bidding would have stopped. So it keeps voting for a needed key.

**What is left.** The wait counts from the run of `config keygen`, by wall clocks. Files that reach the bidders more than a horizon later can still cut off timely wins, unless the operator adds that time as the runbook says. Deleting the file forgets the wait.

## `config keygen` made a missing user key anew

Nodes took the new key up at once, and a user with a full cap got bids again. [An earlier entry](bug-old-user-key-undoes-erasure.md) has what that does to erasures.

The user key is now pinned in the same file. It is never made again, and nodes refuse another value, which covers a wrong file that was copied too. `--revoke user-key` changes it, and the old value is then refused for good.
A fleet whose file has no such line is told from one that never had a user key by its profiles certificate.

We did not make the books keep the first key. That needs a new command to change it, and the file covers every case but one in which somebody has deleted the pin.
A restore of a backup from before a revocation, together with that time's key and fingerprints, still brings back users who were erased since. A fleet is pinned only once `config keygen` of this release has run.

## A bidder that was cut off through a rotation gave true wins 403

[The last fix](bug-returning-bidder-refuses-wins.md) feared that stale pins would turn every forgery into a 503. They need not: only a token that names a key id which the bidder lacks is in doubt.
Such a token now gets 503 whenever the bidder has no permit, as pins come with permits. That replaces the rule about having heard no pins since the start.

Reading it again showed a gap. If a key is added and made the signer in one step, one bidder can sign with it while another's permit is still valid and older than the pin.
So a bidder goes on with its last key for 3 s after the pins change. A bidder with no last key does not wait.
Such a notice can't be verified, so it is not kept, and only a repeat brings it. We rejected 503 for every unknown id at all times, since a retired key's notices would then be repeated for ever.

## Tests

`KeyCheckTest`, `ConfigCommandTest` and `ConfigWatchTest` have each case, and `CredentialsTest` the refusal and the revocation on real processes. The cut-off bidder was not tried on real processes.

## Tried by another

A model that had not written the fix rotated keys twice by the steps of 76440c80's runbook, [during an upgrade under load](format-8-is-the-oldest-live.md#tried-by-another), with a wait of 70 s.
The old release began the first rotation, and this one removed the key from a file that named no signer. The second ran while one bidder of each release bid. No step was refused, and none of 4,090 wins.
Old nodes started and reloaded with the new `signing.fingerprints`, the old `config check` passed it, and new nodes started with the old file.

Two limits were seen by reading. The first `config keygen` of this release can't know when a listed key last signed, so it starts the whole wait for each.
And the wait uses the `max_billing_window` of that run, so one that was lowered just before makes it too short.

A second model tried the refusal and `--revoke` on e0de861b. With a key removed 9 s after it stopped signing, `config keygen`, `config check` and a bidder's start all refused the file, and the running bidder answered five wins of that key with 204. After `--revoke 1`, five more got 403, and ten of the new key 204. A lost signer was revoked and replaced in one step with no restart. Revoking a listed key was refused.
After `--revoke user-key`, a user's full cap started from zero, a campaign that blocks a list bid for nobody until the list was uploaded again, and the old value was refused.

Two answers could be clearer. `--revoke 9`, for an id that the fleet never had, prints "Nothing was missing." and exits 0. And `config keygen` exits 0 when it reports that the user key is missing.
