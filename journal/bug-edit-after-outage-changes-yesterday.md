# An edit that ended an outage across midnight changed yesterday's budget

**Found by** an independent tester, which was a model, with `money_edit_after_outage_changes_yesterday`.

**How it showed.** The ledger had no majority from 16 s before midnight until 10 s after. Of 20 cuts that were being retried as it woke, 7 or 8 also cut the day before, which no later edit can reach.

**Cause.** The new leader logged the waiting edits before the replicas' wall times, so the books still took the old day for today.

**Fix.** `DateWait` keeps edits in the leader's queue after an election, or after the leader's thread has stalled for a second. The wait ends when the books are in the same quarter of an hour as the leader's clock, as every midnight is on a quarter.
So an ordinary election delays nothing. A leader with a wrong clock waits until a majority has reported twice, since a first report may have been read before the freeze. No wait is longer than 2 s.

**Rejected.** Waiting for a majority's reports after every election would add a round trip to every cut at the worst moment. Dating an edit by the node that took it would let one fast clock keep a cut from applying to today.

**Tests.** `DateWaitTest` has the rule. Only the tester's script covers its place in the leader.

**Cost.** Up to 2 s for edits after an outage across a quarter of an hour, and about 1 s after a node with a wrong clock is elected. No format changes.

**Left.** Permits don't wait, so for one round trip after such an outage a bid could be dated yesterday. It stays inside yesterday's budget, and the tester saw none in four tries. A leader whose clock is slow by less than the outage can still miss the midnight.
