# "Saved." stayed beside an unsaved pause

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** After a save, the status was set to paused. "Saved." stayed, leaving asked nothing, and the campaign went on bidding.

**Cause.** The form did not listen for input, and a page had no say in being left.

**Fix.** Any input withdraws the confirmation. A form with unsaved edits asks before a link, Back, a sign-out or the closing of its tab. It does not ask while its save is under way, since that outcome follows the user.

**On the way.** `ConsolePagesTest` left a refused form, and now has to answer the question.

**Tests.** `ConsoleFormsTest.unsavedEditsAreNotCalledSavedAndAreNotLeftUnasked`, which failed first.

**Cost.** None.
