# A backup that stalled on one node's disk kept out all later ones

**Found by** an independent tester, which was a model, with `ops_stalled_backup_keeps_lock`.

**Cause.** A command gives up on a stalled answer only if its node also fails a probe, and the probe needs no disk. b6e10370 waited for ever too, but the lock of bug 5's fix made every later run fail as well.

**Fix.** A backup that gets no byte for a minute fails, and leaves the last one whole. Other commands keep waiting on a node that is awake, since a filtered search of the win log may rightly find nothing for longer.

**Test.** `VigilTest` was written with the fix, and the script is what failed first. **Cost.** None.
