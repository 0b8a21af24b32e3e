# One slow clock and a lost region stopped the date

**Found by** an independent tester, which was a model, with `money_slow_clock_stops_the_date`.

**How it showed.** One of five ledger clocks was an hour slow, with no symptom. Two other nodes were then killed, and the shard's wall time stood still: paced campaigns stopped, a flight did not begin, and wins after midnight went to the old day.

**Cause.** The wall time is the third latest of five reports, and a dead node's last report never moved. With two dead, all three living clocks had to be right.

**Fix.** A report that is over 2 s old runs on with ledger time, which never runs fast. One second is taken off, since the first step after a report may have begun before it.
The median of the living alone was rejected: two fast clocks of the three living are a minority of five, and would have started a day early.

**Tests.** Two in `WrongClockTest`. The slow clock's failed first, and the fast one's guards against an early day.

**Cost.** Format 6, and one number for each replica in a snapshot.

**Left.** While the median needs a dead node's reading, the date trails by a second or so, plus whatever ledger time has lost since, which is mostly time without a leader.

**What the fix broke.** A second tester, also a model, found that a dead node's fast reading ran on with its error for good, so that one later fast clock made a majority with it (`money_dead_fast_clock_keeps_voting`).
Before, true time overtook it. A reading that is over 2 s ahead now stands until then, and runs on from there. `aLostReplicasFastClockDoesNotStayAhead` failed first.
