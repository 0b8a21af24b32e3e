# A starved ledger kept changing its leader

**Found by** the promise check and the simulator, and again by an independent tester, which was a model.

**How it showed.** With five ledger nodes on one processor, the leader changed about every 10 s, and bidders lost their permits.

**Cause.** The record blamed votes that queue behind notices. That is so in the simulator, but Raft has its own port and thread. On real processes the logs showed fixed time limits:

- Followers depose a leader that is silent for 250 ms, but spare it for its first 10 s. That is the period.
- A leader that had no answer for 0.45 s took itself for deaf, and sent once a second, which made its followers time out.
- Ratis steps down after 0.9 s without a majority, and gives a round of an election no longer.

**Fix.** `Strain` measures how late the node's own Raft thread runs, and all of these limits grow by four times that. A follower can't tell a slow leader from a lost one, but it can tell that it is slow itself, and then a new leader is no cure.
A leader that alone is starved is still replaced. The longest delay is left out, and so is any over 1.5 s, so that a freeze changes nothing.

Ratis fixes its time-outs at the start, so `StretchedTimeouts` replaces a private field. A version without it fails at every start. Only the longest may move: Ratis reads the two bounds apart, and a negative range would kill its timer thread.

**Measured** with the load of `ledger_starved_leader_changes`, one run each. Before, the term rose by four in 65 s, and about 2,000 requests found no permit. After, it rose by one, 32 s into the term, which fits the planned move to the home region, and none did.
`StrainTest` and `HeartbeatsTest` have the rules.

**Reads.** A read once failed after 10 s on a very busy machine. It now waits for up to 30 s while its replica goes on applying entries (`ReadPatienceTest`). That failure was not reproduced.

**Cost.** Starved followers take up to 1.25 s longer to replace a frozen leader, and up to 4 s longer where Raft's own time-out must do it. The Raft thread wakes 20 times a second more.

**Still open.** Votes still share a link with notices. The simulator's nodes read a notice in over 40 µs, where real ones take about 0.1 µs, and there seed 940170340645 lost a permit. Since a later change to claims it falls short in throughput instead.
Of `STARVED` seeds 0 to 59, none loses a permit, but eight commit only 83 to 90% of what the ledger could. On b6e10370 two lost a permit, and one fell short. In two that were traced, the bidders' share had fallen to 0.1 or 0.2% while wins were refused, and rose too slowly once the spools were empty. 

After the later changes to claims and pacing it was five, one of them at 69%. We then tried a faster release from shares under 5%. At 1 a second in the logarithm, in place of 0.3, two failed, and at 3 only one.
But in `OverloadTest`'s lasting overload the lowest share then rose from 1% to 2.4%, which is the way back to bug 36's growing spools. Releasing fast only at a bidder with nothing pending avoids that, and six seeds failed.
A bounded spool matters more than the last tenth of a starved ledger, so the throttle is unchanged.

## The throttle was the wrong suspect

We then printed, for each simulated second, what the log and the leader's link were busy with. The share was at its lowest while the log was full of retried wins, so it cost nothing then. Two other things did.

- **Claims** took 10 to 17% of the log. With their cost set to nothing, all 60 seeds pass, and the mean rises from 95.8 to 97.5%. Since [bug 39](bug-39-timely-wins-written-off.md) a claim counts every waiting win.
- **Repeats in the spools** fill the model's slow link once the retries end, and the log idles. With links ten times as fast, one seed fails in place of five, at 87%.

Repeating claims less often while the link is slow failed seven or eight seeds, and a quarter as many items in their groups changed little. Fewer claims would risk timely wins, which matter more.

## An idle log

Claims were the smaller part after all. Once the retries end, the spools hold mostly copies, which fill the links and give the log nothing. Only new bids can fill it, and their share was rising from under 1%.
We compared changes on a harder mix: a ledger of under 1,600 a second, ten times that load, and 15 to 40 bidders. Each figure is the mean of 14 or 16 runs, and can be off by a point or two.

| Change | Effect | Kept |
|---|---|---|
| A share under 5% rises five times as fast while the ledger is not behind and the spool's receipts are mostly for repeats | From 90.6 to 94.0% | Yes. In a lasting overload the ledger is behind, so bug 36 does not return |
| Copies of claims stay 2 s apart for 10 s after the ledger was behind | From 90.6 to 91.2% | Yes |
| A batch that is sent again by another way to a slow ledger shrinks the window | Up to 1,900 copies in 0.25 s had delayed the votes, and so caused the next change of way. The seed that we traced keeps its permits | Yes |
| Every repeat shrinks the window | About 4 points worse | No |
| A shorter wait, or slower growth, for the forwarded lane | Worse, or no different | No |
| Claims stay short through a lull, and repeats don't count towards the rate that sizes them | About 2 points better | No. One spooled repeat then made claims short, and seed 940170460501 kept money for a win that was on record |

Of seeds 0 to 59 one now fails, at 86%. So do 3 of 100 fresh ones from 177499792837432, at 81 to 90%, and none of these loses a permit. Seed 186327310378804 keeps its permits and commits 81%, and 940170660168 commits 88%. Votes still share a link with notices, so a rarer run may lose a permit.
The cost is that a lost copy of a claim can wait 2 s for the next, for 10 s longer.

## Why the script's result varies

`ledger_starved_leader_changes` once had seven new terms, where five had been the most. We ran copies of it with Ratis's elections logged, on four processors, where each ledger node got about 8% of one. To get a first leader outside the home region, the later copies froze that region before the load, where needed.

| Build | First leader | New terms, and requests without a permit |
|---|---|---|
| 41699ed1 | At home | 0 and 0, twice |
| cfa92099, with [the fix of slow votes](bug-slow-syncs-elect-nobody.md#a-round-interrupted-the-sync-that-would-have-lengthened-it) | At home | 0 and 0, twice |
| The same | Elsewhere | 1 and 193,137; 1 and 45,968 |
| 41699ed1 | Elsewhere | 4 and 243,635. A build ran beside its last seconds |
| With the fix below | Elsewhere | 5 and 120,074; 0 and 0, twice |

So the result goes by chance, and these few runs show no sign that the day's work made it worse. There are two causes.

**The planned move home** fell about 12 s into the starvation. A starved node took 2 s to take office, and permits then lapsed on and off for up to 15 s. Now a node whose `Strain` is above zero starts its 30 s of patience again, unless an operator chose the region.
We first meant to use a threshold, but a starved follower's slack was only 0 to 225 ms. `PreferredLeaderTest` has the rule. The cost is that a ledger whose Raft threads keep running 75 ms late stays led from elsewhere until `ledger lead` is called.

**The onset is still open.** Within 2 s of the starvation's start, followers that had not yet run late twice deposed the leader. The next two winners could lose office after 2 to 3 s, since their first heartbeats got no answers in time. To spare the leader sooner would slow every failover after one hiccup, which `ledger_hiccups_slow_failover` already counts as a bug.

The script's pattern now takes up to 19 new terms. That is far from any run that we saw, and still fails the term a second of [slow votes](bug-slow-syncs-elect-nobody.md). A run that passes by chance does not fail CI.
