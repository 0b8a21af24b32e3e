# A leader whose disk hung was never replaced

**Found by** an independent tester, which was a model.

**How it showed.** In two of five hangs of the leader's disk, it kept its office, and all bidding stopped after 5 s.

**Cause.** The hang caught the write to the win log, under the books' lock. The leader then appended nothing, so the only watch, which compared Raft logs, saw nothing wrong. Heartbeats went on.

**Fix.** `Headway` also watches applying and the leader's tick. The hard part is to spare a leader that is only busy, since a plain time limit would depose it for a large import and pass a starved ledger round:

- Applying is measured against the followers, which say in their answers to heartbeats how much they have applied. An entry that is slow everywhere counts for nothing.
- A thread that uses the processor has 2.7 s of it, or 10 s if it gets little, and one that waits has 1.5 s. A thread's state can't tell them apart, as a hung write shows as running.
- Samples are counted, and not time, so a pause of the whole process counts once.

A stuck leader hands over. Ratis refuses that before the term's first entry is applied and during a change of members, so after 0.6 s it also falls silent, and it stands in no election for 10 s.
The failures of its entries in flight now run on threads of their own, since they want the books while Ratis holds its lock.

**Tests.** `StuckLeaderTest` holds a real leader's books. `HeadwayTest` has the rules.

**Cost.** A reader that holds a leader's books for over 1.5 s causes a change of leader. A thread that spins in a term's first 10 s still costs up to 10 s, which is longer than the promised election: if taking office were that slow, a shorter limit would depose every successor too. Followers of an older build don't say what they have applied, so among those only the log and the tick are watched.
