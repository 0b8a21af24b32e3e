# One slow disk among two survivors elected nobody

**Found by** an independent tester, which was a model, in the mix that [the fix for slow disks](bug-slow-syncs-elect-nobody.md#a-round-interrupted-the-sync-that-would-have-lengthened-it) had not tried. The leader of three nodes was killed. One survivor's syncs took 1 s, and the other's were quick. There was no leader after 30 s and 11 to 16 terms, on cfa92099 too, though two slow disks elect one in 3.2 s.

**Cause.** A candidate judged its voters' disks by its own. The quick node asked once, and its vote lapsed after 1.5 s, before the voter's two syncs had ended. It then began the next term, and each vote kept the slow node from standing itself. The back-off lengthens rounds, but no vote's life.

**This bug is open.** We tried [a fix](one-slow-voter.patch), and took it back. From its fourth term in a row without a leader, a candidate rehearses its votes and draws the longest round, whatever its own disk does. Terms without a reachable majority don't count, as before. Followers' time-outs stay as they were, and votes lapse as before, so the gate's argument is unchanged.

We did not go by one unanswered vote, since a voter that is cut off in an election would then cost 6 s. A voter could report its disk in its pre-vote, which would save three terms, but it often does not know before its first vote.

**Tests.** `ledger_one_slow_voter_elects_nobody` is expected to fail, and passed with the patch. These are the seconds from the kill to the one winner, in single runs on crowded processors.

| The two nodes' syncs, in s | Without the patch | With it |
|---|---|---|
| Quick and 0.7 | 4.6 | 4.2 |
| Quick and 1 | None in 30 | 5.8, 6.3 |
| Quick and 1.5 | None in 30 | 7.9 |
| 0.3 and 1.5 | None in 30 | 8.9 |
| Quick and 2 | | 11.0 |

**Why it was taken back.** After three failed terms, a round that a silent voter leaves undecided lasts 6 s longer, and so does a round of pre-votes. With the patch, one of `ledger_backoff_after_outage`'s twelve trials had a leader after 10 s, where 4 are allowed. Its processors were crowded, and we had no time to tell the two causes apart. Lengthening only the rounds of real votes, and only once a voter has granted a pre-vote and then not answered, would be safer.
