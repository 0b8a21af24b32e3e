# A double click on Save said that nothing had changed

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** Two clicks, 200 ms apart, saved the bid and showed "Nothing has changed." in place of the warnings.

**Cause.** The second click found the form equal to what the first had stored. One that came before the answer also unlocked the fields, whose typing the answer then replaced.

**Fix.** A click does nothing while a save is under way, or while its confirmation still holds.

**Tests.** `ConsoleFormsTest.moreClicksOnSaveLeaveItsAnswerInView`, which failed first.

**Cost.** None.
