# The console's money did not add up, confirmations stayed, and paging broke

**Found by** an independent tester, which was a model.

**Causes and fixes.**

- The money card had no part for what a total budget or a write-off puts out of reach. It now has one for each.
- A green confirmation was never withdrawn. It goes when its field changes or the user types, and the verdict goes when the status changes.
- Previous and Next counted from the page last asked for. They count from the page on screen, and a page past the end becomes the last.
- The sum of daily budgets included archived campaigns. The search now also gives `archived_budget`, so that `budget` keeps its meaning.
- A stray percent sign in the address threw before the page was drawn. An unknown id counted as no news, and an unconfirmed Resume used a pause's words.

**Test.** `ConsoleTest`, but for the last two and the part for write-offs.

**The verdict** blamed pacing when the total budget left today less than the daily one, so a user would change the wrong setting. It now names the total budget. `FleetTruthTest.aTotalBudgetThatBindsIsNamedInPlaceOfPacing` shows it.

**Cost.** None.
