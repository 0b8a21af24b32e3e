# A bidder that drained during an outage stranded its money

**Found by** an independent tester, which was a model. b6e10370 has it too.

**How it showed.** With the ledger frozen for 12 s, two bidders were restarted while their broker answered. Ten campaigns that had made no bid could then pay for only 140 of 300, for a win window and 20 s.

**Cause.** A closing lease is given up after 10 s of silence, and silence was timed from the last longer permit. An outage gives none, so the lease was dropped at the first tick, and its broker later counted all its money as bid.

**Fix.** A recall times the silence from the last reply. We did not let later replies extend it, so that no broker can hold up a drain for longer than before.

**Tests.** `ClosingLeaseTest`, which failed first, and the script `drain_in_outage_strands_money`.

**Cost.** One more round trip in such a drain.
