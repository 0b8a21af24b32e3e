# A slow but whole ledger refused edits as if it had no majority

**Found by** a benchmark, in which 712 patches failed, and traced by an independent tester, which was a model.

**How it showed.** With every node up, 153 of 6,000 patches got 503 when their node stalled five times for 0.3 s, and 1,245 when the ledger shared one processor.

**Cause.** A hold had 0.34 s of wall time to be noted by a majority. The node's own pauses counted, and so did a peer's queue.

**Fix.** Two things were being judged by one limit.

- *Is there a majority?* `Attendance` now counts any answer to any hold, however late, and measures silence in the node's own ticks. An edit that cuts nothing waits for as long as a majority keeps answering.
- *Will a cut hold within 2 s?* That still needs a prompt hold. But up to 0.5 s for which the node itself stood still no longer counts, as the promise has a frozen node get an edit when it wakes.

**What was rejected.** The tester proposed a new hold for every edit. A permit lasts 1.5 s, so a cut whose hold is noted after 0.5 s can be confirmed and yet miss its 2 s. The promise allows a refusal, and not that.

**Tests.** Two cases of `QuorumTest` failed first. `admin_patches_refused_when_slow` now has none of 6,000 fail.

**Cost.** An edit of price or targeting that would have been refused is now made, and may take hold later than 2 s by as much as its hold was late. A budget counts as raised if it is above this replica's copy, which may lag.

**Still open.** A cut is refused while the other replicas take over 0.34 s to answer (`QuorumTest.knownIssueACutIsRefusedByAMajorityThatAnswersLate`). Any edit is refused if they say nothing for 0.4 s, which can't be told from their loss within the promised 0.5 s.
