# A stream of price edits kept the console's Resume out

**Found by** an independent tester, which was a model.

**How it showed.** While a tool changed a campaign's price five times a second, Resume in a far console failed with a stale version. Saving a budget had the same flaw.

**Cause.** So as to change only what it had shown, the console named a version on each of three tries, and each was stale on arrival.

**Fix.** After the first refusal it names the value that it showed, in `if_status` or `if_daily_budget`, and the books check that. This also stops a pause from undoing an archive that came between its tries.
Dropping the condition, as Pause did, was rejected: Resume would then undo such an archive.

**Test.** `ConsoleTest.aStreamOfPricesKeepsOutNeitherResumeNorABudget` and `RacingEditsTest.aConditionOnOneFieldMindsOnlyThatField`.

**Cost.** Two new parameters. Before format 6 only the node checks them, and a node of the last release answers them with 400.
