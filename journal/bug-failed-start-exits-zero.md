# A ledger node that could not listen on its Raft port exited 0

**Found by** an independent tester, which was a model. The fix of [bug 30](bug-30-drain-without-privileges.md) caused it.

**Cause.** Ratis calls `System.exit` when its server can't bind. That ran our hook for a SIGTERM during the start, which halts with 0.

**Fix.** Ratis is told to throw instead, and the start fails as any other does. That is its only such call. Our first version would have done harm: the first use of `ExitUtils` installs Ratis's handler for uncaught exceptions in place of ours, which we saw only in its source. Ours is now put back.

**Test.** The script `ops_failed_start_exits_zero`, which failed first, and which CI runs.

**Cost.** None.
