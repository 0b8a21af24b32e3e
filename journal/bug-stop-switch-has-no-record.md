# Nothing showed who stopped or started bidding

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** An exchange was stopped and started. Neither the console nor `/v1/changes` had a record.

**Cause.** The command did not carry its actor. Only the log of the node that took the call had a line.

**Fix.** From format 8 a turn has its actor, also when one shard copies it from another, and the books keep the last 1,000 with their times. `/v1/changes?campaign=fleet/bidding` lists the first shard's, and Fleet shows the latest. They are left out of the unfiltered list, whose readers, such as the bug scripts' checkers, take each line for a campaign's or a group's.

**Tests.** `ConsoleStatesTest.theFleetsPageSaysWhoStoppedAndStartedAnExchangeAndWhen`, which failed first.

**Cost.** The constant `NAMED_TURNS` of format 8, which `RecordedTurnsTest` covers. Turns before the upgrade are not on record. Nor is a stop that reached only another shard, and was overtaken before it was copied.
