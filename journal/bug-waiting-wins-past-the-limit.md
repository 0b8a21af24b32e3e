# Past 50,000 waiting wins, a final day's wins stayed written off

**Found by** an independent tester, which was a model, with `known_k8_waiting_wins_past_50000_stay_written_off`. A bidder brought 52,000 timely wins after their day was final, on a day with no budget. When that was raised, exactly 50,000 were charged. The manual admitted the limit.

**Cause.** The wins that wait for a line with room were kept only in memory, and one more was dropped in silence. The limit was the shard's, so one campaign could use it up for all others.

**Fix.** From `STORED_UNPAID_WINS`, a win that memory has no room for is appended to the history, with the address of its campaign's previous one. The books read them back one at a time as room appears. Each campaign may always have one in memory, so its wins are paid however full the others keep the shard. A stored win is checked against its record when its turn comes, so one that a later notice has changed needs no removal.

**Rejected.** Refilling from the win log would write nothing twice, but only a leader can scan that, and it would need a command and an offset for each campaign. The history is already read as entries are applied, at every replica.

**Test.** `FinalDaysTest.moreWaitThanMemoryHolds` failed first. No seed of the simulator has so many wins, so the rule has no mutant.

**Cost.** One append for each further win, and one read, of which a step of ledger time makes at most 100. While the shard's memory is full, a campaign's stored wins wait behind the one that it has in memory.

**Not fixed.** A group's other members can still spend each new day before such a win has its turn, and a group's day from over a week before the upgrade to format 9 still has no known bill.
