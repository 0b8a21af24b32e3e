# One slow write ended a node's periodic jobs

**Found by** two independent testers, which were models, with `admin_slow_write_ends_group_shares`, `money_slow_write_ends_group_shares`, `admin_slow_write_ends_stop_mending` and `money_cut_link_stops_group_shares`.

**How it showed.** After one write of history had taken 0.8 s, a new order got no money, an order of $10 was charged $14.90, and a half-made stop stayed so. The node was ready and logged nothing. With one cut link between two shards' leaders, a busy member stopped at half of its order's budget.

**Cause.** `scheduleWithFixedDelay` drops a task at its first exception, and keeps the exception in a future that nobody read. Reading the books throws once they have been held for 350 ms. Three of thirteen such tasks had a catch of their own. And only the first shard's leader ran rounds, so its dead job, or its stale replica of another shard, stopped them for the whole fleet.

**Fix.**

- All repeated work goes through `Job`, which logs a failure and tries again. The broker's tick owns money, and still ends the process. `LayersTest` fails on any other periodic scheduling.
- `tamberlane_job_overdue_seconds` shows a job that fails or hangs, and `JobOverdue` pages. Rounds now run on their job's own thread. They had been started on another behind a flag, where a hang would not have shown.
- We read the loops that reschedule themselves or have their own thread. The two threads that copy recent wins to disk now end the process if they die. The Raft watch reports any exception. The auction log, the spool's probe and a link's heartbeat survive one.
- A node that is off duty runs a round once that has been due for 0.75 to 1.5 s with no shard's rounds moving. It waits 3 to 6 s if another node's round is open, since rounds end each other and commits may be slow. It also finishes half-made edits of groups.
- A node that does not hear every shard's leader runs no round. Its stale replica would ask for one for ever, and end those of the nodes that could finish theirs.

**Tests.** `JobTest`, `LayersTest.theProductRepeatsWorkOnlyAsAJob`, `GroupsTest.budgetsAreSharedOutAfterTheBooksWereBusy`, `StopSwitchTest.aHalfMadeStopIsFinishedAfterTheBooksWereBusy` and `GroupTest.aNodeThatIsOffDutyRunsARoundOnlyOnceItIsOverdue`.

**Not chosen.** A default handler that ends the process when any thread dies would also cover the threads of Ratis and gRPC, whose pools replace them unharmed.

**Cost.** With several shards every ledger node surveys the groups four times a second, where one did. We did not measure it. No format changes.
