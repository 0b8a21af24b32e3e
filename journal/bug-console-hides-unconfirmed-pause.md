# An unconfirmed pause vanished with its page

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** With two of three ledger nodes frozen, the user clicked Pause and opened the list. Nothing showed the pause until the nodes returned.

**Cause.** A message went to other pages only if its own was gone when it was said. One that had been said already left with its page.

**Fix.** One banner serves the forms and the campaign's controls. It remembers whether its edit's fate is known, and a change of page carries over those whose fate is not.

**Tests.** `ConsoleStatesTest.anUnconfirmedPauseFollowsTheUserToTheList`, which failed first.

**Cost.** None.
