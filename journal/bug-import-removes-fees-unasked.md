# An import removed fees without asking

**Found by** an independent tester, which was a model, from a warning in the manual.

**How it showed.** A limited token's export has no fees. Imported by the platform with `--replace`, it removed them all, and the command said only "2 updated".

**Cause.** The check for steep changes had just gained the fees, but only for a rise. A removed fee is zero, which looked like a cut.

**Fix.** `SteepRaises` also lists a fee that goes. A replacing row now merges on the digest of the rest, so a fee that is set after the check sends the row back to be checked again.

**Tests.** `FeesTest`, and `known_k40_import_changes_fees_unasked`. An older case of that test set a fee to zero without a question, and now sets it to a cent.

**Cost.** A script that removes fees needs `--yes`.
