# `confirm-time --back` reopened final days that an older release had skipped

**Found by** a review of [the first fix](bug-going-back-reopens-final-days.md), and shown by an independent tester, a model.

**How it showed.** A ledger of 0.3.0-beta.2 was confirmed three days ahead and then upgraded. Three days were reported as final. After going back, one was charged $5 and another got 404.

**Cause.** Reports call a skipped date final with the day before it, unless the books have noted a leap, which format 7 never did. `Days.dayToResume` knew only the days that the campaign had.

**Fix.** From format 10 it goes by `lastFinalDate`, as the reports do.

**Tests.** `FalseDateTest.goingBackReopensNoSkippedDateThatWasReportedAsFinal`, which failed first, and `known_k29_going_back_after_upgrade_reopens_days.py`.
`aDayThatBecameFinalMeanwhileStaysSoAndTheNextOneOpens` had relied on the bug. It moved the monotonic clocks with the wall clocks, so its false year was a real outage whose dates were final. It now moves only the wall clocks, and asserts the same.

**Cost.** After over a horizon on such a date, campaigns stay on it, with its one budget, until it really comes.
