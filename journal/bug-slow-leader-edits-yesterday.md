# After an outage across midnight, a leader with a slow clock applied an edit to yesterday

**Found by** a reader of the journal, a model, in what [an earlier fix](bug-edit-after-outage-changes-yesterday.md) had left.

**Cause.** `DateWait` ended early if the leader's wall clock was in the books' quarter of an hour. A clock that is slow by about the outage's length is.

**Fix.** It goes by the leader's monotonic clock, counted on from its last report in the books. A leader whose machine has booted since waits for a majority's reports.

**Test.** `DateWaitTest.aWallClockThatIsSlowByTheOutageHidesNoMidnight`.

**Cost.** Edits wait up to 2 s for a leader that has just booted. A wrong wall clock no longer delays any.

**Left.** Permits don't wait, so for one round trip a bid can be dated yesterday, within yesterday's budget.
