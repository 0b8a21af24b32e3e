# Whose money waits for a lost bidder

## The problem

A bidder can die with wins that no claim has named. Any bidder takes any notice, so those may be the wins of any open bid in the shard. Their money lapsed with the bid's period, about 20 s after its window. The guarantees gave such a bidder the win window and 15 s from its death, which was true only of a win that came at once. [The bug](bug-unclaimed-wins-written-off.md) has the case.

## Options

| Option | Verdict |
|---|---|
| Charge the win above a cut, if its money was not granted again | Not built. It holds no money, but a limit that was shown to an advertiser would rise again, which the guarantees forbid and `audit` checks. It also does nothing for a campaign that has spent the money |
| A longer grace for every period while a node is silent | Worked out, and not built. The ledger can't tell that a bid's bidder did not die just after it, so promise 4 allows 10 to 15 s more. That is far short of the promise |
| Keep only the silent broker's own money | Not built. It passes the script, which has one broker. It misses a bidder that dies alone, and the wins of other brokers' bids |
| Keep all money for the window and 25 s after any loss | Built and measured, below. Each crash of a bidder or a broker, and each broken link, stopped tight campaigns for five minutes |
| Keep only so much of each account | Not built. Any bound is a guess, and a burst of wins passes it |
| End the wait when the fleet has as many bidders as before | Not built. A bidder that is added, or comes back from a drain, would pass for the dead one |
| **End it when the same bidders are there again, with no win left to forward** | Built |

Each broker's renewal has the sum of the hashes of its bidders' names, whether any keeps wins, and when it last heard one that it has lost. The ledger compares the fleet's sum with that at the time of the loss. Any other change of the fleet meanwhile makes the sums differ, so a doubt costs time and no win.

## What it costs

Six bidders, the default window, and campaigns of $20 at a CPM of $2, in the market of `simulate-delivery`. The figures are bids in the 16 minutes after the fault, and the longest time without one. They are of the first of two or three seeds, and the others are within 5% for the first two columns.

| Fault and rule | `even`, wins 1%, nearly all held | `asap`, three quarters held | `asap`, a third held |
|---|---|---|---|
| A bidder restarts in 5 s, old rule | 28,976, 2 s | 19,312, none | 9,625, none |
| The same, always waiting in full | 19,700, 314 s | 15,810, 167 s | 9,625, none |
| The same, with the roll call | 28,976, 2 s | 19,312, none | 9,625, none |
| A broker dies, either rule | 28,980, 4 s | 19,331, none | 9,634, none |
| A bidder is back in 60 s | 28,979, 49 s | 19,126, none | 9,549, none |
| A bidder stays away, old rule | 28,950, 2 s | 15,959, none | 7,981, none |
| A bidder stays away | 19,698, 314 s | 13,582, 138 s | 7,981, none |

The lost bidder's matches were lost with it in the last two rows. So a restart or a dead broker costs nothing, and a campaign that holds under half its budget loses nothing in any case. One that lives on what its lost bids free stops while a bidder is missing, for up to a window. A lost region does the same. A broker's renewal is about 10 bytes longer.

## What promise 4 does not allow

Kept money is pooled in its account, and some of it may be due back for another reason. Three deadlines come first.

- **A recall's money** is back the window and 35 s after it. `audit` and the checks of real processes time promise 4 on paused campaigns, since nothing shows whose money a campaign holds. So a win that comes at the end of its window, for a campaign that was cut just after its bid, leaves its bidder about 35 s.
- **An earlier loss's money,** or an ended lease's. `dead_bidder_waits_for_broker` kills a bidder, and its broker a window later. So the first loss ends the wait, and the second gets the rest of its time only after that money is back.
- **A long window's money** may belong to a node that died hours ago, so it does not wait.

The wait is the window and 25 s, and not 35, because another bidder may have died a lease before a broker that never said so.

Only the second is beyond any system. The first and the third could wait if the ledger knew that no dead node's money is among them, and they are known issues.
