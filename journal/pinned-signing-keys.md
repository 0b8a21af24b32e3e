# Pinning signing keys

## The problem

A token names its key by id, so a bidder with another value under that id answers real wins with 403, and the exchange still bills them.
[The first fix](overwritten-signing-keys.md) kept fingerprints in each bidder's data folder. The second added an exchange of them through the brokers, for bidders on fresh disks.
Together they took 395 lines and left two holes. A fresh bidder that reached no informed broker within 5 s served with the wrong key, and `config check` saw the fault only if the bidder's folder lay under `data_dir`.
Both holes have one cause: the truth about a key lived in the running fleet, and the check had to go and find it.

## Options

| Option | Verdict |
|---|---|
| A `fingerprint` field beside each key's id in the fleet file | This was the plan, and was dropped on reading `FleetReader`. 0.2.0-beta.2 refuses unknown settings, so a pinned file would keep old nodes from restarting during an upgrade, and from going back. `config keygen` would also have to edit a user's YAML, which a template then overwrites. |
| The fingerprint beside the key's own file | It travels with the wrong key, and so proves nothing. |
| An optional fingerprint | It leaves the holes open for whoever omits it. |
| **A file of fingerprints beside the fleet file** | Chosen. Old nodes ignore it, `config keygen` owns it, and it works as a lock file does. |

Only the last was built.

A separate file can be left behind, which a field can't. Two rules cover that. A bidder refuses a key that has no fingerprint. And where the fleet already has an authority but no fingerprints,
`config keygen` refuses to make the key that signs, since that is how a second value came to exist in `keys_new_region_passes_wrong_key`.

A pinned key whose file is missing is named and left alone. Our first version failed the whole command there, but the machine with the authority's key has no need of the signing keys to renew a certificate.

## The upgrade

`config keygen` writes the file from the keys in use. Until it reaches a bidder, that bidder may start with the values that 0.2.0-beta.2 noted in its folder, so a fleet rolls with no change to its files.
A bidder of that release on a fresh disk waits for a broker's answer about keys before it bids. `OldKeyQuestions` gives it an empty one, and can go with the next release.

## What it costs and leaves

There is one more file to copy to bidders. A fresh bidder no longer waits up to 5 s for silent brokers, and each bid request has one check less.

We first deleted the notes in the data folder too. A model that read the change showed what that lost: if a key is overwritten and the fingerprints are lost, `config keygen` pins the wrong value, and a restart took it where 0.2.0-beta.2 refused.
So `KeyNotes` stays, without the exchange and its unproven values. `config check` reads those that lie under `data_dir`.

That still left a step back: a bidder on a fresh disk, whose file of fingerprints was wrong too, started and refused the others' wins. We had been wrong that a file alone could be the truth, since a file can be made again.

| Who tells the fresh bidder | Verdict |
|---|---|
| Its broker, from its own file | A new region has the wrong file on both |
| The ledger's leader, from its own file | The remade file is copied there too |
| **The books, which keep each id's first value** | Built, as `KeyVotes`. The replicas' reports of each second carry the votes, and every permit carries the result, so there is no new message and no bid without the check |

A bidder asks the books only about a key that its own notes lack. So a wrong pin can keep a new bidder out, with a message, but can't stop a running fleet. `keys_new_region_passes_wrong_key --repinned` shows it on real processes.

A reader, which was a model, found what that leaves. A bidder that takes a wrong value before the books have pinned its id is never stopped: during a rotation in which bidders get their files first, or before `ledger upgrade`.
Once the pin appears it answers 503 in place of 403, but it still signs. Stopping it then would let one wrong file at the ledger stop every bidder in a rotation. The likely cure is to sign with a new id only once the books have pinned it.
A restore also brings back the pins of its backup, so an id that was used again since must be unlisted once.

`SettingsCheckTest.configCheckRefusesAnOverwrittenKeyWithNoDataFolderAtHand` and `ConfigCommandTest.keygenNeverGivesAnIdInUseAnotherValue` have the two holes.
