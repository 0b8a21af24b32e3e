# An open console went on showing edits that a restore had lost

**Found by** an independent tester, which was a model. b6e10370 has it too.

**How it showed.** After a restore, a campaign bid with $5,000 while its open page said paused and $50, with nothing dimmed.

**Cause.** The page dropped every answer with a lower version than it showed, so that a slow read could not undo an edit on screen. A restore takes versions back.

**Fix.** A read that began after all that is shown counts whatever its version. Versions order only answers that overlap.

**Tests.** `ConsoleTest.anOpenPageShowsThatARestoreLostAPause`, which failed first, and the script `console_keeps_lost_edits`.

**Cost.** None.
