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

`StretchedTimeoutsTest` fails if terms without a majority count.

## Elections still took 6 to 13 s

At 0.3 s a sync on a busy machine, the tester saw 6 to 13 s, and once a new leader that did not last. We saw that once too. Its guess is that many rounds are still drawn short, as only the longest time-out grows.

**Causes.** That guess was right, and a vote also took four syncs in a row: two of the candidate's folder, then two at the voter.
The winner that did not last had a rival. While the chosen follower saved its own vote it did not repeat its suspicion, which lapses in 0.2 s, so the next in line stood too. That one lost, began another term without a pre-vote, and deposed the winner.

**Fix.** A candidate syncs its folder while its requests are out, and counts no vote before that is done. Without a leader, the time-outs grow by three times the last sync, the shortest only as far as the usual longest. A candidate repeats its suspicion for up to 0.5 s while it saves its vote.
Our first guess for the deposed winner was that answers to heartbeats waited for syncs of the folder. No log showed that, but they promise nothing, so they no longer wait.

**Tests.** `StretchedTimeoutsTest`, `LeaderWatchTest` and `FollowerTest`. Only `ledger_slow_syncs_elect_nobody` shows the overlap of the syncs. It took 6.5 and 7.7 s before, and about twenty-five such elections took 1.3 to 2.8 s afterwards. Syncs over 0.4 s were not tried.

**Cost.** After one slow sync, a shard without a leader has rounds up to 1 s longer. If the chosen follower's disk hangs, the next in line stands 0.5 s later.

## A vote that could not be saved passed for a refusal

A reviewer, also a model, read that since the vote is saved on another thread, every failure to stand was logged as INFO. Now only a refusal is, and anything else is an error with its cause, as before.
`LeaderWatchTest` has it. Its other test, of the repeated suspicion, fails once the repeats are taken out.

## Slower disks

We had read that from about 0.6 s a sync two nodes stand, and the winner may not last. `ledger_slower_syncs_keep_no_leader` counts the winners for 20 s. Five runs at 0.5 to 0.7 s each had just one, after up to three terms, so that is neither shown nor ruled out.
It does show the lapsing votes: at 1 s nobody wins, and it is expected to fail. With regions apart, one run at 0.7 s had no leader in 30 s, and two at 0.6 s had one in under 4 s. We tried no fix then, as the gate relies on a vote's lifetime. Candidates now [ask twice](time-limits.md#elections-on-slow-disks).

## A round interrupted the sync that would have lengthened it

**How it showed.** CI failed once on cfa92099, where `ledger_slower_syncs_keep_no_leader` had no winner in 20 s. That run left no logs, and ten runs of ours did not repeat it. But none of them won its first round, and the slowest needed four.

**Causes.** We first suspected that the new storage code had added a sync, and then that two candidates kept splitting. Neither showed: 41699ed1 was as slow, and each log that we read had one candidate.

- Rounds were sized by the last sync of the log's folder. A candidate draws its round before that sync, and the round's end interrupts it, so it was not even timed. A round of 0.6 to 0.9 s thus never learned of syncs of 1 s. Only the [back-off](#a-ledger-went-through-a-term-a-second-without-a-leader) ended that, by chance, as it raises just the longest draw.
- A voter that was asked again synced its folder again, because a sync within 50 ms of a change proves nothing about the next change. That took 1 s of the vote's 1.5 s.
- A vote's call had 3 s, whatever the round. That is two syncs of 1.5 s, or three of 1 s at a voter that has just saved the term. This and the next are from reading.
- A voter's time-out may be drawn before it knows its disk to be slow, and it could then stand during the election that it had just voted in.

**Fix.** Until a vote's folder is synced, the time that its file took stands in. `PromiseFiles` knows which vote a sync has covered, so each costs one. A vote's call gets the shortest round on top of its 3 s. A replica with a slow disk asks for no pre-vote within the shortest time-out of its last vote. Votes lapse as before, so the gate's argument is unchanged.

**Tests.** Three of `PromiseFilesTest`'s failed first. The last two causes have no test of their own. These are the seconds from the kill to the one winner, mostly with two clusters on four processors.

| A sync, in s | 41699ed1 | cfa92099 | Now | Now, with five nodes in four regions |
|---|---|---|---|---|
| Not slowed | | 0.18, 0.18, 0.19 | 0.18, 0.19, 0.19 | |
| 0.4 | | | 1.4, 1.5 | |
| 0.7 | | | 2.3, 2.3 | |
| 1 | 6.5, 7.0, 7.7, 7.9, 8.5 | 6.4, 6.7, 7.1, 8.3, 10.4 | 3.2 to 3.4 in eight runs | 3.5, 4.3 |
| 1.5 | | | 4.7 to 6.3 in six runs | 5.0, 5.0 |
| 2 | | | 8.0, 8.1 | |
| 2.5 | | | 9.9 | |

Each election of three nodes now took one term.

**Cost.** One slow save of a vote, and not two slow syncs, now makes a candidate ask twice and draw a long round. That costs a round trip, or up to 6 s if the voters are silent.

**Still open.** Rounds grow by 6 s at most. A candidate with a quick disk among slow voters had [a bug of its own](bug-one-slow-voter-elects-nobody.md).
