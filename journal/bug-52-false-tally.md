# Racing imports both claimed to have created the same campaigns

**Found by** an independent tester, which was a model.

**Cause.** The tally counted what each row was planned to do. The books accept a write that changes nothing, so the slower import's rows passed as created.

**Fix.** It counts the books' outcome of each row.

**Test.** `BulkConditionsTest.theTallyCountsOnlyWhatThisEditChanged`.

**Cost.** None.
