# A later version's field is read as one that was left out

Found by `RollingRestartTest.toTheNextVersion`. State: Fixed.

**How it showed.** A broker's links closed with "11 is out of range", which is the length of the field that the test's next version appends.

**Cause.** Many fields at the end of a record were written only when set, and read if any bytes were left. `PermitQuery`'s members were one, so a reader took the appended text for their flag.

**Wrong guess.** We took it for a fault of the newest fields. A search found about 50 such fields in messages, snapshots and commands, and most were in 996f03a2 or b3ad4fd6 already.

**Fix.** Each is written at format 8 with its absent value, which the older readers accept. Three kinds needed more:

- Win rows, history records, monthly totals and the kept results of edits must be the same bytes whichever build applied the entry. `WireWriter.forRows` keeps them as b3ad4fd6 wrote them, and the next format fills them.
- `RestoreWait` said that a restore had a nonce by having any further field. At format 8 it ends in a flag for that. At format 7 it stays as 996f03a2 reads it.
- The packed rows of a win log were written in the build's newest format, and not the shard's. They are now pinned to 8.

Tokens still end before their first unset number, which keeps URLs short. `TokenBytes` writes by position, so a later field there must write the zeros before it.

**Test.** `AppendedFieldTest` runs the simulator with a field appended to every record and page, and names each reader that asks for more and would get that field. Before the fix it named 37 places, in 17 s. It sees only what the simulator encodes, so a search of the writers found the rest: audiences, models, status frames and a few commands.

**Going back.** We replayed the logs of 996f03a2 with this build, and had that release read 426 of the snapshots. Each gave the bytes of its own books at that entry. This was a single check, and is no test.

**Cost.** By a count of the fields, a snapshot has about 20 bytes more for each campaign and 12 for each open day, and a spooled win up to 8 more. A listed claim has one more, so `ClaimSummaryTest`'s bound grew by 8 bytes.
