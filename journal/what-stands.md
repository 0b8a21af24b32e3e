# Which exceptions stand

The known issues of `3ed93135` were fixed, or declared impossible for any system, or said to cost only bids or time. A model that wrote none of the code then tried to refute each declaration.
It asked whether some design prevents the fault, and whether the fault can lose a win, pass a budget, bill wrongly, make a bid late or break one of the project's rulings on its promises.

It read the arguments, the code for fences, clocks and signing keys, and the tests. Only the counter-example on keys was run, once on each build, and the others are from reading. For the other claims it relied on the entries and the tests' assertions.

A claim that *stands* belongs among the [assumptions](../docs/guarantees.md) or the limits. What *falls* can still be fixed, and is a known issue.

## Said to be impossible

| Claim | Verdict | Reason | Argued in |
|---|---|---|---|
| A bid that the kernel has taken can be late | Stands | Any margin can be outlasted, and no byte can be recalled. | [limits-of-a-deadline](limits-of-a-deadline.md) |
| A frozen or vanished bidder loses wins that it never answered | Stands | Its kernel takes the bytes, or nobody does. A proxy repeats some, and was measured to lose more elsewhere. | [first-write](first-write.md), [kernel-balancer](kernel-balancer.md) |
| So does a bidder that is killed or loses power | **Falls in part** | Some gap must remain, but these are longer than the hardware needs: 20 to 100 ms while the process dies, a nap of 10 ms on a connection of bid requests, and 10 ms between syncs. | [first-write](first-write.md) |
| A timely win is written off if its bidder stays away | Stands | A silent bidder with a win looks like one without, whose money must return. Charging the win once held money lapses unspent would make it rarer, but can't end it. | [wins-that-nobody-told](wins-that-nobody-told.md), [bug 39](bug-39-timely-wins-written-off.md) |
| A bill for untold wins has no limit | Stands | An untold win and a loss give the same input. | [wins-that-nobody-told](wins-that-nobody-told.md) |
| A founding, restore or confirmation believes the clocks | Stands | There is no other witness, and `confirm-time --back` mends it. | [steady-time](steady-time.md) |
| After a boot, clocks up to 15 minutes ahead open a day early | **Falls in part** | The argument needs every machine to have booted, but the rule applies once the ledger's have. A broker that kept running has measured the outage. Granting nothing in a new day's doubtful minutes would also prevent it, at the cost of those bids. | [steady-time](steady-time.md) |
| Vouching can accept an old disk | Stands | The copy equals a disk that stopped then. A running broker could expose some, and its silence proves nothing. | [random-epochs](random-epochs.md) |
| Unmarked disks of two old ledgers serve as one | Stands | Nothing on them differs until `ledger upgrade` marks them. | [random-epochs](random-epochs.md) |
| A restore needs the lost budgets stated, and forgets later pauses | Stands | Two pasts leave the same backup. | [settling-a-restore](settling-a-restore.md) |
| A win of over 91 days can't be told from a repeat | Stands | Any bounded record has such an age, and the line costs nothing. | [unverified-wins](unverified-wins.md) |
| No node can settle differing fingerprints of keys | **Falls** | `3ed93135` noticed them, by a note in each data folder and through the brokers. If a key is overwritten and its fingerprints are lost, `config keygen` pins the new value, a bidder ignores its own note, and a real win got 403. The old bidder would not start. Bidders now keep that note again, and `SigningKeysDiffer` shows a fresh one that differs, which still refuses wins. | [pinned-signing-keys](pinned-signing-keys.md) |
| A bare write that the network held back looks new | Stands | It is the same bytes at the same moment. | [fences](fences.md) |
| So does one that waited at its own node | **Falls in part** | The node dates its fence from when it reads the request, unless it saw a stall of 75 ms. A busy node sees none, though it can know that the sender has left, and often how long the request waited. `3ed93135` refused that write. | [fences](fences.md) |
| A late cut undoes a raise | Stands | It looks like a new cut, which must be obeyed. | [fences](fences.md) |
| A refusal's 0.5 s run from the loss of the majority | Stands | At 0.5 s an edit may be sound and still waiting. | [time-limits](time-limits.md) |
| A hung disk takes 5 s to count as lost, and cut Raft ports 2 s | **Falls in part** | The argument rules out 0.5 s for a disk, and does not call for 5. It costs only time, since the embargo holds the cut. | [time-limits](time-limits.md) |
| A stall of commits delays the return of money | **Falls** | Only time without a majority is excused, and a second clock would count the rest. It costs only time. | [bug-slow-syncs-hold-money](bug-slow-syncs-hold-money.md) |
| Claims must keep more than their wins need | **Falls** | Exact amounts take five times the bytes, which is a trade-off. Past 65,536 accounts, a campaign's other accounts keep money too. It costs only time. | [lanes](lanes.md), [bug 77](bug-77-claims-keep-other-money.md) |
| Past some load, no-bids are late | Stands | Each answer costs processor time. | [limits-of-a-deadline](limits-of-a-deadline.md) |
| What a script loads can't be known | Stands | The script is not even in hand, and `secure: false` is the remedy. | [what-markup-shows](what-markup-shows.md) |
| Pacing can't see wins that are still to be told | Stands | Two exchanges can look the same for a window, so one must lead or the other lag. The budget holds. | [win-estimator](win-estimator.md) |
| That includes an exchange that is new only to the leader | **Falls** | A node forgets the delays when it restarts, and could keep them or ask a peer. | [win-estimator](win-estimator.md) |

## Said to cost only bids or time

| Claim | Verdict | Reason | Argued in |
|---|---|---|---|
| A majority that is silent for 0.35 s refuses edits | Stands | Silence looks like loss, and a later embargo would miss the 2 s. | [time-limits](time-limits.md) |
| A region that lacks a bulk edit stops in a long election | Stands | The edit may have cut any campaign. | [time-limits](time-limits.md) |
| A frozen or spinning leader is replaced after 2 or 10 s | Stands | Cuts need no leader, and wins wait in spools. | [time-limits](time-limits.md) |
| Disks that sync in 0.7 s elect no leader | Stands as a limit | Bids stop and wins wait. It is not impossible, as the entry has a design. | [time-limits](time-limits.md) |
| A crowd at a caller's address keeps it out | Stands | The caller looks like the crowd until its handshake ends. | [time-limits](time-limits.md) |
| A large import waits 5 s for a frozen node | Stands | Its cuts count from its acknowledgement. | [clients-ask-every-node](clients-ask-every-node.md) |
| A half-closed or unfenced write may get 503, or take more commits | Stands | It only concerns writes that loosen, and a fence avoids it. | [fences](fences.md) |
| Imports still queue on a slow link | **Falls in part** | Raft's port has no lanes, so 2.5 s of queue, or 6 MiB on a link that collapses, can hold up renewals and get a cut refused. Overload may delay neither. The test limits each connection, and not the link. | [imports-share-one-window](imports-share-one-window.md) |
| Overload costs more bids than its excess | **Falls** | Bids may fall only as far as the arithmetic requires, and they fall further. Cold fleets' late answers are untraced. | [limits-of-a-deadline](limits-of-a-deadline.md) |
| A starved ledger commits 87% of what it could | **Falls** | Overload may not lower the wins that are committed. None is lost. | [lanes](lanes.md) |
| A small paced campaign skips matches, or a rush spends its savings | Stands | These are no-bids within the budget. The second can still be fixed. | [win-estimator](win-estimator.md) |
| A first price under its floor and 1/500 of the bid is charged at the bid | **Falls** | That overcharges for a real discount of over 99.8%. The discount's own macro would tell it from a wrong unit. | [stated-prices](stated-prices.md) |

## The pattern

Most of what fell had a sound argument for a narrower case than the exception that it was used for. The arguments show that some threshold must exist, and the exceptions then took in the threshold that the code happens to have.
