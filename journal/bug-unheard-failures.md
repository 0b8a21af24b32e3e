# Failures that nobody heard of

**Found by** independent testers, which were models, as leads from reading the code. We know of no input that causes the first two, so their tests inject a failure.

| What failed | Was | Now | Test |
|---|---|---|---|
| A leader, while it answered an applied entry | A future swallowed the exception, and the entry's edits got no answer | The edits are answered, and the node stops with status 70, as after a failure in the leader's tick | `FailedAnswerTest`, which failed first |
| The threads that report the wall clock, watch the leader, judge its headway, bring it home and probe the peers | The thread ended, and the node ran on without it | `Watcher` logs the error and starts the loop again after 1 s | `WatcherTest`, written with the fix |
| A node that got SIGHUP | It drained and exited 0, and systemd left it down | The units have `Restart=always` | None. The units have never been run |

Stopping the node for any thread's failure was rejected. These loops hold no state of the books, and a race inside Ratis should not cost a restart.

**Cost.** None while nothing fails. Under systemd, only `systemctl stop` keeps a node down.
