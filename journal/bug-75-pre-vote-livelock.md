# Pre-votes livelocked when the main region was lost

**Found by** an independent tester, which was a model. A fault run had shown one election of 8 s, with no known cause.

**How it showed.** With three replicas left, whose logs differed in length, an election took round after round in one term.

**Cause.** Ratis takes a pre-vote that it grants for word from the leader. A candidate that could never win kept asking, and so kept one voter refusing the candidate that could.

**Fix.** `Canvass` answers pre-votes itself, from the leader's silence and the two logs, and changes nothing in doing so. Two more delays went with it:

- A candidate answered a vote or an append only when its own round had timed out, because Ratis joins the election thread and that waits for silent peers. Its calls now end within 50 ms of its candidacy.
- Two candidates with equal logs whose pre-votes cross both pass, and then split a vote that needs all three. At 150 ms apart, with time-outs that differ by 300 ms at most, that is likely. The first by name now refuses the other for 200 ms after it asks.
  The limit matters: without it, a candidate that can't reach a majority would block one that can. This rule was reasoned, and not measured by itself.

Having `LeaderWatch` go on suspecting a forgotten leader was suggested too, and was not needed.

**Test.** `FollowerTest.aPreVoteForOneCandidateCostsAnotherNothing`. On real processes, the slowest of 30 such elections took 2.1 s, where 4.9 s had come within nine.

**Cost.** None.
