# A ledger went through a term a second without a leader

**Found by** an independent tester, which was a model, on a starved machine: 35 terms in 31 s.

**How it showed.** With every sync slowed to 0.3 s and the leader killed, 18 terms passed in 20 s with no leader, until the disks were fast again. At 0.15 s the first election succeeded.
We have no logs of the tester's run, so slow syncs are our inference from its rate of terms. Our run with 40 busy loops on one processor broke off in its own set-up.

**Cause.** A vote waits for three syncs or more, and a round lasts 0.6 to 0.9 s. A candidate that stands in for a lost leader then starts the next term at once, with no pre-vote, and discards the votes on their way.
[`Strain`](bug-81-starved-ledger-changes-leader.md) lengthens rounds only when the Raft thread runs late, and that thread waits for no vote's sync.

**Fix.** From a shard's third term without a leader, each adds 0.75 s to its longest time-out, up to the same 4 s. That needs no knowledge of why votes are slow.

**Tests.** `StrainTest`, and `ledger_slow_syncs_elect_nobody`, which had a leader after three terms and 3.9 s.

**Cost.** After two split votes in a row, a further round is later by 0.4 s on average.

**Still open.** A vote lapses after 1.5 s, which the [gate](start-up-gate.md) relies on. Where most disks can't cast one in that time, there is no leader until they can.

## The longer rounds outlasted an outage

Another tester, also a model, froze three followers while the leader handed over to the fourth. That candidate went through terms alone, and those that woke counted them all, so the returning majority began with the longest rounds.
Now the count is cleared while the probes reach no majority, and terms that a replica missed count as one. `FailedTermsTest` has the count. In `ledger_backoff_after_outage`, which CI does not run, a leader now comes about a second after the majority.
Two rounds of it took about 10 s while another cluster started on the same four processors, and probes between running nodes timed out.

Elections with slow syncs remain slow. At 0.3 s a sync on a busy machine, the tester saw 6 to 13 s, and once a new leader that did not last. We saw that once too. Its guess is that many rounds are still drawn short, as only the longest time-out grows.
