# Ten pages of the manual, checked against the running product

The reader was a model that had written neither. It ran one local cluster of one region, with two shards, a profiles node and seven exchanges, and tried the pages' examples, fields, defaults, limits and refusals with small scripts. A check is one assertion, so a limit that was tried on both sides counts twice.

| Page | Checks | What was wrong |
|---|---|---|
| campaigns.md | 129 | It did not give the limit of 65,536 characters of `markup` |
| fees.md | 40 | Nothing |
| conversions.md | 53 | A `click_url` of 1,002 characters was taken, since the 1,000 do not count the scheme |
| users.md | 78 | Only a usual heading is passed over. `hashed_id` or `email` becomes a member, which is by design, as it could be an id |
| orders.md | 25 | Nothing |
| finance.md | 48 | Nothing |
| admin-api.md | 83 | `DELETE` takes no `dry_run` |
| exchanges.md | 83 | `en-GB` counts as `en` in a request, and a creative can't state it. An `ext` or `regs` that is a number or a plain word gets a bid, and only one that wraps an object gets none |
| configuration.md | 28 | Nothing |
| operations.md | 28 | Nothing |

Each of the six was mended in the page. The scripts were not kept.

## Four fixes, tried by a second tester

| Fix | Checks | Result |
|---|---|---|
| [A steep fee](bug-mistyped-fee.md) | 18 | It held for the command, CSV, JSON Lines, a dry run and a first fee. Exactly tenfold, a removal and a limited token's `POST` are not asked about |
| [An old signing key](bug-old-key-and-conversions.md) | 5, and about 20 commands | It held. A running bidder refused a file without the key and still took its conversions, until it was revoked. This build and e23659a7 read each other's `signing.fingerprints`. A key that stopped signing under e23659a7 keeps its 7 hours, as that entry says |
| [Erasures under `user.id`](bug-erasure-misses-own-ids.md) | 29 | It held at two exchanges, one of which lacked `uses_user_id` during the erasure, for a UUID in another spelling, and after the store was rebuilt. Later wins counted again |
| [Bidders' heaps](bug-single-edits-outgrow-bidders.md#what-a-second-tester-found) | 41 | Three wrong answers, which are fixed |

## Not checked

The console, installing under systemd, HTTPS, a Valkey or Redis, encrypted prices, limits on connections and on concurrent calls, and ledger nodes that fail. Nor was anything that takes hours or a restore: final days, late and refused wins, retention, and the cut when notices stop.

A few differences were the reader's own mistakes, such as a DAAST code beside a `vast_url`, and expecting the reason `disclosure` while another campaign had a disclosure.
