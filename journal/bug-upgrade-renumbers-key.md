# The upgrade renumbered a signing key that was written `010`

**Found by** an independent tester, which was a model, with `ops_upgrade_renumbers_key`.

**How it showed.** b6e10370 read the id as 8 and this release as 10, so all 20 wins of open bids got 403.

**Cause.** The fix for `seat: 0042` kept every zero-padded number as it was written, and whole numbers were then parsed as decimal.

**Fix.** A whole number that reads differently in octal is refused, with both readings in the message. So `config check`, the upgrade's first step, finds it. `01` and `09` still pass.

**Test.** `FleetConfigTest.aNumberThatMayBeOctalIsRefused`. Its first form edited a setting that is checked by other code, and so failed for the wrong reason; the script is what showed the bug. **Cost.** An upgrade step.
