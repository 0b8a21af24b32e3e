# Making the time limits add up, and which delays are limits

## A cut could take 2.34 s

A permit lasts 1.5 s. A majority had 0.34 s to note a cut's embargo, plus up to 0.5 s for which the node itself had stood still. A test on virtual time confirmed a cut whose last permit ran until 2.16 s.

The allowance came from [bug 80](bug-80-slow-ledger-refuses-edits.md). It mixed two cases. If the node pauses before the embargo leaves, the replicas really are late. If it pauses afterwards, only its knowledge is.

| Option | Paused before sending | Paused after sending |
|---|---|---|
| As it was | Confirmed, and late | Confirmed in time |
| Delete the allowance | Refused | Refused, though it was in time |
| **Each note gives the embargo's age at its replica** | Refused | Confirmed one round trip after waking |

A note that is heard at time *h* with age *a* shows that the replica had the embargo by *h − a*, with no clock in common. A replica of the last release sends no age, which reads as zero and is only stricter.
`Terms.requireWithin` now checks nine sums beside their constants, as the classes load.

## Followers refused cuts in an election

At full size, 12 of 41 cuts were refused by nodes that had a majority. The guess was that embargoes waited behind forwarded notices. `ledger_cuts_in_election` confirms that such a queue does it: it loses the leader's region, slows the ledger's links to 100 KB a second, and makes the brokers forward.

| Of 60 cuts, refused | Each run |
|---|---|
| 3ed93135 | 26, 40 |
| With a connection for control | 0, 0, 0 |

An earlier form of the script gave 25 and 0. The run on separate machines has not been repeated.

## From when the 0.5 s of a refusal run

Two scripts timed a 503 from its request, although they take the majority away later. No system can promise that. An edit must outlast an election, so at 0.5 s it may be sound and still waiting, and lose its majority afterwards.
So the 0.5 s run from the arrival or the loss, whichever is later. An edit whose majority is lost later did get to a majority: its embargo stands for 6 s, so its 2 s hold and the caller has time to try elsewhere.

| Seconds to the 503, with regions 150 ms apart | From the request | From the loss |
|---|---|---|
| One cut, whose majority freezes after 0.2 s | 0.57–0.65 | 0.38–0.42 |
| The slowest of a stream of patches | 1.01–1.11 | 0.43–0.44 |
| A bulk edit | | 0.40–0.47, and about 1.2 before |

Could the scripts' own moments be met, if not the general case? The first now is. Taking 0.2 s of a majority's silence for a loss would let one hiccup of 0.1 s at one of three survivors refuse a cut, at any time in an election.
So that shorter silence counts only for a cut, only in the last 75 ms in which it can still be refused in time, and only if its node has a leader and yet hears no other replica at all. That is when the node itself is likely cut off, and another would serve the caller.
Timed from the request, the 503s went from 0.57-0.63 s to 0.45-0.50 s. A majority that is lost any later still can't be reported by 0.5 s.
The rule first applied in elections too. `ledger_cuts_in_election` then had 1 of 360 cuts refused in six runs, on four processors that also ran a test suite. We don't know whether the rule refused it, and took it out of elections to be safe.
The second can't be met by a system that keeps the other rulings. Its patches raise one budget 50 times a second, at a follower 150 ms from the others. The oldest patch in doubt is as old as a patch takes, and a loss shows no sooner than 0.2 s after the last answer, so a patch may take 0.3 s, which is two round trips and no sync.
But the embargo must come before the commit, or [promise 5 breaks](quorum-permits.md#what-went-wrong-on-the-way), and that is two already. Each raise also overrides those that came after it arrived, which needs [a look at its sender](fences.md#what-no-system-could-do), and so a third.
Plain Raft with a flat time-out of 0.45 s would pass, and would refuse every edit in every election.

A bulk edit used to ask for a majority only once it had lost the leader, and then twice. It now asks from its first command, by the rule for any edit, and `RollCall` is gone. The price is that 0.35 s of silence from a majority ends an import, which is safe to repeat.
An import that only creates campaigns stops no bid, so it still goes on while a leader is heard. Silence was counted in whole ticks, which left a refusal as late as 0.49 s, and is now counted in time.

## A pause that ends late

[The first fix](bug-hiccup-delays-refusal.md) refused a cut once a round trip had passed since its node's pause, but only up to 0.5 s. So a pause that ended after about 0.33 s left no such moment, and the whole 0.34 s began again. We found this by reading, and six cases on virtual time confirmed it. The answer then came after 0.67 to 0.76 s by our arithmetic.

A round trip is more than the node needs. A replica that is prompt answers at once, so its note has arrived by 0.34 s, and has only to be read. Only where the other replicas or the links stood still too, as on one machine, does waiting help.

| Wait after waking, if no replica has been heard at all | Verdict |
|---|---|
| A round trip, as it was | Late for any pause that ends after 0.33 s |
| Count only the time awake, for every edit | One rule, but it shortens the wait of a starved ledger that is whole, which is [bug 80](bug-80-slow-ledger-refuses-edits.md). Not built |
| **A round trip, or 50 ms in the last 75 ms before the limit** | Chosen. It is in time for a pause that ends by 0.42 s, and changes nothing after 0.5 s |

An edit that cuts nothing would still wait anew after a pause, since a late majority is enough for it.

Six cases of `QuorumTest` failed without it.
On real processes we had only eight shared processors. At a load average of about 140, `ledger_cuts_in_election` had 56 of 60 cuts refused, most of them before the 0.425 s at which the new rule starts. At a load of 30 to 60 it had none.
At the higher load `admin_slow_503` and `record_slow_refusal` missed their limits too, and a script with a late pause took 0.38 to 1.23 s. We ran no control beside them, so they show nothing either way.

This gap fits the slow refusal that CI once saw in `promise-clients`, but so does a stall across the limit, which nothing can mend. We did not reproduce that failure, so the runner still excuses it.

## Writes that waited as reads do

A read waits 10 s for its replica, and never asks for a majority. Eleven calls on the way of a write used that wait. Three ran before anything was sent, so a node without a majority could take 10 s to refuse a pause that also named a model which it did not know, or a cap longer than the retention that it knew.
The others ran after the books had refused an attempt, or between two steps. All now use `catchUpOrRefuse`. `WriteConditionsTest` has four cases that failed first, on shards in memory.

We meant to put the rule in `ConditionalWrite`, but these waits lie in helpers that are given a shard and no call. Making every `catchUp` ask for a majority would have covered them all, but would cost each read a message to every replica, and refuse reads that may wait today.
So the rule is a sentence on `Shard`, and the compiler does not enforce it. Reads that follow a commit, such as that of the rates for the answer, still wait 10 s, so that a write which is made does not look refused. So does the one between the pieces of an audience.
The cost is that a node whose link to the leader is broken, though its Raft port is not, now gives 503 on these paths, as it does for a bulk edit.

## One refusal in seven

The README called these untraced, but [the unreleased work](unreleased-features.md) had traced them, and its note was never carried over. `record_check` times a 503 from its request. The slow ones had arrived while a majority was up, waited for a leader or for their node to catch up, and were refused when a further replica was lost.
Timed from the loss, 28 of 1,558 took over 0.55 s, and the slowest 0.62 s. Those figures are of that build, and we have not repeated them.

## A majority that is lost 0.23 s in

[A patch](time-limits-last-look.patch) takes 0.25 s of a majority's silence for a loss, in the last 75 ms in which a cut can be refused in time. It meets the case that `QuorumTest` expects to fail. We measured it on virtual time, with three survivors in an election of 1 s, and one hiccup of one of them at each of 100 moments.

| | Today | With the patch |
|---|---|---|
| Refusal if the majority is lost after 0.23 or 0.26 s | 0.57 s | 0.47 s |
| If it is lost after 0.31 s | 0.67 s | 0.67 s |
| Cuts refused for a hiccup of 0.15 s | 0 | 0 |
| Of 0.2 s | 0 | 4 |
| Of 0.24 s | 0 | 10 |
| Of 0.3 s | 28 | 38 |

It moves the line by one tick, and pays with refusals by nodes that have a majority, at a time when no other node would do better. The cut that it refuses sooner is at a majority already, and holds. So it is not applied.

## Raft's ports, again

We looked for a way to 0.5 s, and built none. The node that took the edit can't judge alone, since it can pass the edit on over the links. So each replica would have to probe its peers as it hears the embargo, and say so in a later note.
With regions 150 ms apart, the way there and back and one tick take 0.25 s, which leaves under 0.25 s for a probe's silence. That is shorter than the hiccups that we refuse to take for a loss above. In one region 0.35 s would fit, but today's rule waits 0.75 s and allows for starvation, and we had no quiet machine on which to count the false refusals.

## What stays, and why

An independent reader, a model, pointed out that the first two rows took longer than their arguments called for, at 5 s and 2 s.

| Delay | Why it stays |
|---|---|
| A disk that was quick counts as lost once it has hung for 1.5 s, and a slow one after four times its recent waits, up to 5 s | Until 1.3 s it can't be told from one that has just become slow, on which the ledger works. The embargo needs no disk, so the cut holds meanwhile, and no other node would do better. |
| Raft's ports alone are cut, and edits are refused after 0.8 to 1.2 s (`ledger_raft_ports_just_cut`) | A follower now asks its peers once its leader is silent for 0.25 s, and gives them 0.5 s. Reaching 0.5 s would take a stream of probes on a connection that entries can't fill, which is not built. The embargo is at a majority meanwhile. |
| A whole ledger that is silent for 0.35 s refuses edits, and a cut needs notes in 0.34 s | Silence can't be told from loss, and the ruling allows 0.5 s. A later embargo would miss the 2 s. |
| A broker that lacks a committed bulk edit loses its permit in an election of over 1.5 s | The edit was acknowledged, and may have cut any campaign. Promise 5 demands those no-bids. Naming the campaigns in the embargo would save the others, at up to 500,000 numbers in each vote. |
| A frozen leader is replaced after 2 s if its followers were starved just before | Without that slack a starved ledger [changed its leader every 10 s](bug-81-starved-ledger-changes-leader.md). Permits and cuts need no leader, and brokers' money lasts about 4 s. |
| A leader whose thread spins is replaced after up to 10 s | It looks like the work of taking office, which a successor would have to repeat. Cuts hold meanwhile, and bidding may stop. |
| A crowd at the caller's own address keeps it out of a port | Until the handshake ends, the caller looks like the crowd. That is for a firewall. |

## A node whose disk hung answered no edit

A tester, which was a model, hung a follower's write of the win log, and a pause there got no answer at all. The write was made under the books' lock, which every edit takes to plan.

Refusing whenever the lock is held for long would have been the least code, but would turn each slow write into 503s. So wins and history are now written after the lock is let go, under a second one that only snapshots take. A reader that is ahead of the history waits for its record.
The node then passes the edit to the leader as usual: in `record_hung_disk_answers_no_edit` the pause gets 200 in 0.3 s. A bulk edit needs current books, so it is refused once the write counts as hung.
An entry may still read its history, or wait for another replica's copy of it, while it holds the books. Calls get 503 after 0.35 s of that.

## Elections on slow disks

With syncs of 0.7 s a ledger that lost its leader elected none. A vote needs two syncs, and lapses after 1.5 s, on which the [gate](start-up-gate.md) rests. We first meant to call that a limit.

| Option | Verdict |
|---|---|
| Let votes last longer | Every restart with a peer down would wait longer, and the last release's polls would not. |
| Save a vote in place, with one sync | It stakes the term of every node on a write that a power cut may tear. |
| **Ask twice** | Chosen. The candidate gathers votes that it does not count. Once a majority has saved theirs it asks again, and only then do the 1.5 s start. |

Every vote that counts still answers a request that left within its lifetime, so the gate's argument is as it was. A candidate asks twice only if both syncs of its own last vote took 0.5 s, so other elections cost nothing more.
Rounds must be long enough too, and stretching only the longest left most of them too short. Ratis reads the two bounds apart, so each thread now gets for the longest the stretch that it read for the shortest.

With four regions, three nodes left and syncs of 1, 0.7 and 1 s, there was one winner each time, after 6.5, 7.0 and 7.4 s, and a pause then took 1.4 to 2.4 s. At 1 s, 3ed93135 had none in 30 s.
The second answer may need one more sync, so by our reading the limit was then about 1.3 s. It has [since risen](bug-slow-syncs-elect-nobody.md#a-round-interrupted-the-sync-that-would-have-lengthened-it). A candidate with a quick disk among slow voters does not ask twice, and we did not try that mix.

Equally slow disks also made a leader give up its shard, since they sync out of step and its own trailed for four samples. The others must now also get ahead three times meanwhile, which equal disks can't.

**The election of 6.4 s** in `ledger_slow_election` did not recur. Thirty elections took 1.2 to 2.4 s. Its cause is unknown.

## The last excuse in CI

`promise-clients` was allowed up to eight refusals of under 1 s, for one slow refusal whose time nobody had printed. The one cause that we could show, a pause that restarted the wait, has been mended for pauses that end by 0.42 s. The job has since passed in two whole runs of CI and in two runs on five processors of a machine at a load of about 35, whose slowest refusals took 429 and 371 ms.
The other scenarios make the same check with no excuse. So we removed it, and the runner's list of known failures with it. **No product code changed with that,** and four runs don't show that a rare failure is gone.

A refusal has 0.07 to 0.13 s to spare, and a stall of the node for that long, across the limit or before its embargo leaves, will fail the job. We weighed two ways to more slack, and built neither.

| Option | Why not |
|---|---|
| Refuse once nobody at all has answered for one round trip and a tick | It gains 0.14 s, but one hiccup of the node's links would refuse a cut in an election |
| Count the last look from the request's first byte, and not from its embargo | It covers only the few milliseconds of reading and planning, or 70 ms in a node's first refusal |
