# What a start may give up

**The problem.** Replicas share their settings, their data and often their faults. So a rule that is harmless at one node, such as "if it won't load, fetch it again", destroys the ledger when all apply it at once. Two bugs did: [a small heap](bug-failed-start-throws-log-away.md) and [a full disk](bug-vote-on-full-disk.md).

**Options.**

| Option | Verdict |
|---|---|
| Sort Ratis's exceptions into damage and the rest | Rejected from its source. A gap is an `IllegalStateException`, a bad vote is a plain `IOException`, and the worst cases throw nothing: Ratis cuts, deletes or formats, and goes on |
| Set the shard aside, and put it back if no peer answers | It needs a time-out, and gives up the witness mark first |
| Read the files before Ratis does | Chosen. `ShardSurvey` only reads, `ShardRepair` acts on that, and Ratis gets files that it can load as they are |

**What each finding costs.**

| Finding | Given up | Still a witness |
|---|---|---|
| The vote can't be parsed | The vote | Once its term is bounded |
| The newest snapshot fails its checksum, and the older one meets the log | That snapshot | Yes |
| Damage or a gap in files that the snapshot covers | Those files | Yes |
| An install stopped between its two renames | Nothing | Yes |
| A torn last write | Its bytes | Yes |
| Damage in the open file | The entries from there on | Yes, as an older log. It can't be vouched for |
| Any other break after the snapshot | The entries from there on. `damaged/` keeps hard links to the whole shard | No |

The first four used to cost the whole shard. The third needs no damage at all: Ratis trims a log from the newest file to the oldest, so a crash in a trim leaves a gap.

**A wrong first idea** was to keep the witness mark whenever some of the log is left. That turns an empty disk, of which five nodes survive two, into a rolled-back one, of which they survive one.

**Taking a log back.** A copy in `damaged/` is a rolled-back disk once the node has got further. So it is taken only by a shard that is no witness and whose own log is no longer, and it loses its mark at the first start that passes it over.

**Not done.** Entries behind a damaged one are not salvaged, even if the snapshot covers the damaged one. So real damage to the needed part of the log at most nodes still ends in `ledger vouch` or a restore. A crash while Ratis cuts several files off a log can leave a gap, which costs that node its mark until it has caught up.
