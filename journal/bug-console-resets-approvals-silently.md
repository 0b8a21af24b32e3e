# An edit reset an ad's approvals without a word

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** Editing an approved ad's markup gave only "Saved.".

**Cause.** The API resets them, as it should. The form did not compare its answer with what was sent.

**Fix.** It does, and names each ad and exchange whose review is pending again.

**Tests.** `ConsoleFormsTest.aSaveSaysWhichApprovalsItReset`, which failed first.

**Cost.** None.
