# A former leader logs old reports, which undo a raised horizon

Found by an independent tester, a model. State: Fixed.

**Promise.** M28: `win_window`, `horizon` and `win_retention` are those that a majority of the ledger nodes has. M4, R14: a win within the horizon is saved, and gets 204.

**How it showed.** In `ledger_old_reports_undo_settings`, the leader's connections stall for about a second, which deposes it. All three nodes then get a horizon of 1h in place of 10 s, and wins that are 30 s old get 204. Then the new leader is killed and the first is elected again. All ten further wins of the same bids' age, under a minute, got 410.

**Cause.** `ShardLeader.report` puts a replica's `WallTime` in `wallTimeByReplica` even when the node does not lead, and only the end of an office clears that map. A report that arrives just after the node has stepped down stays there for any length of time, and goes into the first entry of its next term unless a newer one has replaced it. Replicas all report on the second, so a majority's reports are caught together.
`SettingsVotes.count` takes them for present votes, and the old settings are in force until the next fresh report. One step of ledger time in between moves `Timeline.oldestStampMillis`, which never goes back.

**Wrong guesses.** A cut of 2 or 5 s did not show it, perhaps because the links close first. With equal delays on all ports it did not show either. It did when the link ports had 0.15, 0.3 or 0.5 s more than the Raft ports in the election.

**Relatives,** by reading. The shorter horizon can make yesterday final early. An old `win_window` is in force for that moment too, and so is an old `win_retention`, under which a snapshot would delete wins. `KeyVotes` and `UserKeyVotes` count the same reports. `ReplicaClock.hear` takes an old reading for a boot, so the shard may await the time and stop bidding for a moment. A hand-over can catch reports in the same way, with no fault.

**Fix.** `ClockReports` takes a report only while the node is the elected leader, and hands it out only in that term. The time of a restore is read from the same reports. Replicas report again as soon as they learn of a leader, so nothing waits longer, and no format changes.

**Tests.** The script, which failed first, and `ClockReportsTest`, which came with the class.

**Cost.** None known.
