# An overwritten signing key

This design has been replaced by [pinned keys](pinned-signing-keys.md).

## The problem

A token names its key by id. If a key's file is overwritten, the wins of earlier bids get 403, and the exchange still bills them.
A running bidder refused the new value, but one that restarted had nothing to compare it with.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Put a fingerprint in each token | The bidder could say why it refuses a win, but the win is still lost, and every URL grows. |
| Keep old values on the bidder's disk, and go on verifying with them | Copies secrets, and keeps a leaked key alive after the operator has replaced it. |
| Record fingerprints in the ledger | Also covers a fresh disk, but needs a new command and a relay through the brokers, and a bidder could not take notices until it had heard. |
| **Record fingerprints in the bidder's data folder, and refuse to start** | Chosen. It is the rule of a reload, and a rolling restart stops at its first bidder, while the others still take the wins. |

## What it lacks

A bidder on a fresh disk has no record. The record is not synced, as losing it only loses the check.
