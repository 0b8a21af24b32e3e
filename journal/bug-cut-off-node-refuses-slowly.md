# A node that was cut off refused too slowly

**Found by** CI, in `promise-clients`, where three refusals took 515 to 518 ms of the 500 that are promised. An independent tester, which was a model, then showed that a node which had been cut off for 5 s still took 0.37 s, and 0.9 s if it stood still for 0.22 s meanwhile.

**Cause.** A node asked its peers only while it had an edit, and forgot their silence in between. So each edit waited its own 0.34 s, and a missed tick started that again.

**Fix.** Each node now asks its peers at every tick, with an embargo that concerns no broker. Earlier releases answer that as they answer any, so mixed fleets need nothing new. The shards share one `Attendance`, so the cost does not grow with their number.

| A majority has been silent for | An edit is refused |
|---|---|
| 1.25 s, and Raft has no leader in reach | On arrival |
| 0.35 s, counted from before the edit | Once it has waited 0.2 s for its own notes |

The node's own pauses count as one tick, so they neither start the count again nor make an outage.

**The second cause, and likely CI's.** A refusal reaches its caller only once the edit is planned, and a node's first edit loaded the classes for that. The warm-up had sent only a malformed one. `AdminWarmUp` now also rehearses whole edits and a refusal, on scratch books, while the node starts.

**Wrong guesses.**

- The report took CI's case for an old outage. It is the youngest that there can be: `FULL_DISK` sends its cuts as the partition command returns. Refusing on arrival alone would have passed the tester's script and left CI's failure as it was.
- We suspected cold classes, since the three late answers were their node's first edits and came together, and then ruled them out, since first refusals took no longer than second ones. That was wrong: on a quiet machine the loading hides behind the wait for notes.
  With the silence counted, `promise-clients` failed once more beside a build, in the same three cuts, after 764 to 780 ms. Refusals on arrival then showed the cost: 125 to 219 ms for a node's first edits, and 10 to 16 ms for its second.
- With 1 s for an outage, a hiccup of 0.9 s refused a cut on arrival. The silence is up to a tick and a round trip longer than the hiccup, which gives 1.25 s.

**Not built.** Refusing after 0.25 s in which nobody at all is heard would gain 0.1 s more, and would refuse cuts in hiccups that they outlast today.

| Refusal of a cut | Before | Now |
|---|---|---|
| Sent as the partition begins, 24 cuts | 344 to 375 ms | 257 to 351 ms |
| 5 s later, with a stall of 0.22 s | 890 to 930 ms | 4 to 5 ms |

**Tests.** `QuorumTest` has `aNodeThatHasLongLackedAMajorityRefusesEveryEditOnArrival`, `aYoungerOutageCountsFromBeforeTheEdit` and `aStallDoesNotStartThatCountAgain`, and three more that guard against false refusals. `AdminWarmUpTest` keeps the rehearsal whole. The script is `stress_cut_off_node_refuses_slowly`.
The promise check now prints how much each timed check had to spare, and the fault runs print their audit.

**Cost.** Twenty small messages a second between each pair of ledger nodes, each way. An edit that arrives when a majority has already been silent for 0.15 s gets 0.2 s for that to end, where it had 0.34 s.
A stall of over 0.13 s that covers the refusal and ends after 0.42 s still makes it late, in the first second of an outage.
