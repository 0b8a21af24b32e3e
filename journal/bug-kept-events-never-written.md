# A new bidder kept its events only in memory

An independent tester, which was a model, found it by reading, before any release had it. With the only broker down, a bidder took 20 clicks, 20 conversions and 20 pixels, and was killed a second later. None was ever counted (`kept_events_outlast_a_kill`).

**Cause.** The folder `kept` had just come to be made at its first write, so that a full disk could not stop a start. That write first asked how much room the folder had, and Java answers 0 for a path that does not exist. So the disk always seemed nearly full, and the folder was never made.

**Why no test saw it.** `KeptNoticesTest`'s disk gave the same room for any path. The scripts of outages killed no bidder, and events are forwarded from memory too.

**Fix.** `KeptFiles` asks about the data folder. It costs nothing.

**Tests.** The test's disk now answers for a missing folder as the real one does, which fails 7 of its 11 tests without the fix. The script shows it on real processes.
