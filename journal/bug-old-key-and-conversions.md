# An old signing key could go while conversions needed it

State: Fixed.

**Cause.** `config keygen` let a key go after the longest billing window and the horizon, 7 hours by default. Conversions came later, and are verified for 30 days. Only a sentence in the runbook said so, and an operator who went by the printed date lost them with 403.

| Option | |
|---|---|
| Wait 30 days only if some ad counts conversions | The fleet file does not know, and `config keygen` asks no ledger |
| Add the 30 days where nodes read the date | A fleet that had rightly removed a key would refuse to start after the upgrade |
| **`config keygen` always writes a date 30 days ahead** | Built. A listed key costs nothing, and `--revoke` is there for an operator in a hurry |

A window is a day at most and a horizon a week, so the 30 days cover both. That replaces `signer_wait`, which remembered the longest window that `config keygen` had seen, and was too short if one was raised and lowered between two runs.

A key that stopped signing under an earlier release keeps its earlier date.

## Exit statuses

`--revoke` of a key that the fleet never had printed "Nothing was missing." and exited 0, so a mistyped id left a leaked key's pin in place. It is now refused. And `config keygen` exited 0 after it had reported a pinned key as missing. It still makes the rest, and then exits 1. `ConfigCommandTest` failed first for all three.
