# A new zone moved the end time on the screen

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** A UTC campaign ended on 1 March at 00:00. After its zone was set to New York and its start was edited, the end was 28 February, 19:00. After a move to Tokyo, its page showed times in two zones and no word of why.

**Cause.** An edited time was read in the new zone, and an untouched one kept its instant. The page used the new zone at once, though the books keep the old one until the day ends.

**Fix.** Both times are read in the zone that the form has, and an untouched one keeps its seconds. `/money` gives `day_time_zone`. The page shows its times in that, and it and the form say that the move waits.

**On the way.** The first version lacked an import, which the linter's default rules pass. The browser test caught it.

**Tests.** `ConsoleFormsTest.bothTimesAreSavedInTheZoneOnTheScreen` and `ConsoleStatesTest.aMoveToAnotherZoneIsSaidToWait`, which failed first.

**Cost.** In the console, changing only the zone now moves the instants of the flight. A patch of `time_zone` through the API still does not.
