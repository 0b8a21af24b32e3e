# `ledger replace` reported success for a member that never was

**Found by** an independent tester, which was a model.

**How it showed.** `ledger replace nobody MEMBER` changed nothing, exited 0 and said that it had replaced one. So did `replace NEW OLD` before the fleet file was changed.

**Cause.** The command is safe to repeat, and a repeat also finds that OLD is no member and NEW is one. Raft keeps only the present members.

**Fix.** Each replica notes the replacements that it applies, as empty files in its shard's folder. With OLD in no shard, the call succeeds only if that pair is noted. A member can't replace itself.
Searching the log for the change was rejected, as a busy shard trims it within minutes.

**Test.** `LedgerTest.aMemberIsReplacedOnlyOnceTheLeaderKnowsTheNewOne`.

**Cost.** A node refuses the repeat of a finished replacement that it did not apply: its disk is newer, it caught up by a snapshot, or it ran the last release then. The refusal lists the members.
