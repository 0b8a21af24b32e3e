# Followers acknowledged entries that they had not synced

**Found by** an independent tester, which was a model.

**How it showed.** With the followers' syncs stalled and two Raft connections reset, 21 of 40 wins got 204 while only the leader had them. A restart lost them all and forked the log.

**Cause.** After a reset the leader sends again from the first unanswered entry. Ratis finds those entries in its cache and answers at once.

**The first idea was not enough.** It was to hold the answer until Ratis's flush index reaches it. Reading the source showed that the flush index still counts replaced entries while a truncation waits in the queue.
Waiting for the earlier appends' own answers is not enough either: after a truncation, Ratis completes a write without a sync if its index is below the old flush index and another write follows.

**Fix.** `LogWrites` answers an append once every append before it is answered *and* the flush index has reached it. The same reading gave these relatives:

| What Ratis does | Now |
|---|---|
| Counts all that it finds at a start as synced, though `kill -9` leaves it in the page cache | The log and the snapshots are synced before they are loaded. |
| Never syncs a new segment's name. We did, but on the leader only before it answered a caller, after followers had been told of the commit | The name is synced before each sync of the log. |
| Checks an append's term under its lock and appends outside it, so a vote can overlook the entry | An answer is withdrawn if the term has moved on. |
| Lets a new leader count itself by a flush index from before a truncation | A candidate asks for votes once its log is on disk. |
| On a snapshot, drops the writes in its queue, and keeps a log that reaches past the snapshot even if it diverges | `SnapshotIntake` waits for the writes and cuts a divergent log. A log that agrees needs no snapshot. |

The candidate's wait had no limit at first. A stand-in whose log hung then timed out round after round, and each round raised the term. It now loses after 0.3 s.

Heartbeats never move a match index, and Ratis's commit infos are not sent, so neither needed a change.

**Tests.** `FollowerTest` plays the leader for one real replica whose log writer is held. Its cases on entries sent again, a truncation, an ended term, the sync at a start and snapshots fail without the fix.
The order of the name's sync has no test of its own. [Power loss](power-loss.md) was tried on real processes.

**Cost.** A start syncs the log's files once. A candidate waits for its last write. Neither was timed. No format changes, and an older leader gains from a newer follower.
