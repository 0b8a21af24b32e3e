# What could fail CI by chance

Three whole runs each had two or three different failures, so we read every script that CI runs, and the runner, for outcomes that rest on chance.

## Midnight

The scripts and the promise check choose a time zone in which no day ends. The system tests sleep from 23:54 UTC until just after midnight, on processors that are kept for them. Other tests on the real clock had no guard.
The runner now starts no timed job that its recorded time would carry through midnight, and no system test that would reach 23:54. Shorter jobs go first meanwhile.
Played through the schedule, the recorded times give 2,061 s without a midnight. With one anywhere in the first 1,950 s they give 2,066 to 2,083 s, and with one just after the end 2,294 s, where the last system tests would have slept too. No whole run has met midnight with this yet.

## A failure's last lines

CI keeps about twenty lines, and a script's logs go with its folder. "0 elections were won" was all that [one failure](bug-slow-syncs-elect-nobody.md#a-round-interrupted-the-sync-that-would-have-lengthened-it) left.
A failed script now prints the last lines that its nodes logged, and the summary shares its lines among the failed jobs. A Java test's line names the places in the source.

## What we left

- **An open bug's script that passes does not fail the run.** Only another symptom does, such as a failed set-up.
- **The disk is shared.** Beside several clusters and builds, 11,620 syncs in ten minutes took 0.5 ms at the median, 28 ms at the 99.9th percentile and 139 ms at most. Putting the tests' data in memory would take real syncs out of the fault tests.
- **Hyperthreads.** This virtual machine shows one thread for each core, so the runner can't tell which share one.
- **Three idle scripts** may run on any processor. They start with the run, while the other jobs are starting too.
- **The schedule has little waste.** The timed jobs alone keep the 32 processors for 1,858 of those 2,061 s. Less would need fewer processors for timed jobs, and so thinner margins.

## The balancer's script did not wait for new weights

The next whole run had one failure in 7,614 tests, in `wire_weights`: a bidder with room had ended connections. The script was wrong. It went from two full bidders to two even ones, and waited for the balancer to show that, but both states look alike. So `steer.py` could still hold one old weight beside one new one, and rightly tell that bidder to give up connections that the script had just opened.
It now passes through a third state, which shows that both weights were read. No limit changed. A reader who did not write this, a model, delayed one bidder's checks: the old script then failed twice of two with that message, and the new one passed twice. It found no such race in the other parts.
