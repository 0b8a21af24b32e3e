# A stop and a start left the shards apart under "Bidding is on"

**Found by** an independent tester, which was a model.

**How it showed.** With several shards, a stop and a start at two nodes both got 200. Half the campaigns never bid again, and every read said `enabled`.

**Cause.** Each shard's log ordered the turns by itself, nothing compared the shards afterwards, and a read called a switch stopped only if all had stopped it.

**Fix.** Each switch has a number, odd while stopped, and the higher number holds. A stop needs no agreement: each shard goes to its next odd number, even from an odd one.
A start levels the shards, and then has the first shard add one to exactly the number that it read. A start that was held up therefore loses to any later stop, with no clock involved.
Every node copies turns between its replicas, and a read does so before it answers. A copied turn brings its key, so the repeat of a half-made stop is known in a shard that never saw the command.

**What was rejected.** The note's idea was to number every turn in shard 0. A stop of the other shards would then wait for that one, and fail while it has no leader.
Sending a numbered start to all shards was wrong too: its keyed repeat reads a newer number, and a shard that missed the first would take it and undo the stop between.
A deadline on stops was dropped, since a second try would leave a gap between two holds.

**Test.** `StopSwitchTest` and `OrderedEditsTest`.

**Cost.** Format 6. A start takes two commits in a row with one shard and three with more, where it took one. A stop takes one, and a second if the shards differ.
A shard that stops itself after a failed command then stopped them all, which [a later fix](bug-failed-command-stops-fleet.md) undid. Shards that are apart at the upgrade all stop. Until then they can still part, and reads say so.

**Before format 6.** A tester read that a start has no number there, and that its sender was checked only once. One that waited for a leader was sent after its sender had left, and undid a later stop.
It is now checked again before a late send, as an edit is (`GivenUpEditsTest.beforeFormat6AStartThatWaitedForALeaderUndoesNoStop`). Shards that had it already stay started, which reads show as apart. One that is on its way to the log can't be recalled in those formats.
