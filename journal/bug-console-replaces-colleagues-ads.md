# After a 412, the console's next save replaced a colleague's ads

State: Fixed.

**Found by** a tester of the console's fixes, a model.

**How it showed.** One person edited an ad while another recorded a second ad's rejection. The first save got 412, and the form said that it now had the other's change. It did not, and the next save lifted the rejection after a question that named only "the creatives".

**Cause.** The form put the user's edits on top as a merge patch, in which a list is one value.

**Fix.** `rebased` in `patches.js` takes the ads by id, so only edits of one field of one ad meet, and the question names that field. A save also says so when a removed approval is still stored as pending.

**Test.** `ConsoleFormsTest.aSaveAfterARefusalKeepsAColleaguesRejectionAndNewAd`, in Chromium. It failed first.

**Cost.** None.
