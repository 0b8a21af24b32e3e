# A paused campaign's money waited for the whole backlog

**Found by** CI. `OverloadFaultsTest` failed now and then, and did in our one run of 996f03a2: a paused campaign held $1.08 after 50.3 s, where 50 s are allowed. In another run an independent tester, a model, had found that only $0.84 of $2.18 was for waiting wins.

**Cause.** Spools were forwarded oldest first, and one campaign's wins lie all through them. So its accounts stayed claimed until nearly all of the backlog had committed, which takes as long as the machine makes it. Meanwhile claims ask for more than the wins need, and the excess keeps lost bids' money:

- A retried win waits at several bidders, and each claims it.
- A copy stays claimed after the win is charged, unless [claims name it](bug-charged-wins-keep-lost-bids.md), and behind a slow ledger they name few.
- Most accounts have only their group's bound.

**Options.**

| Option | Outcome |
|---|---|
| Have `audit` excuse the money of waiting wins | Tried in work that CI refused. The test still failed, apparently on the excess |
| Have the leader count a win once over all bidders | Not built. If the one claim that counts expires, the other bidder's timely copy has no money |
| Have bidders ask the leader which wins are settled | Not built. It loads the thread that is the bottleneck, and does nothing for a win that is unpaid at two bidders |
| **Forward the wins of recalled accounts first** | Chosen. An account with no waiting win is in no claim, so nothing has to be exact |

**Fix.** A pause or a cut starts a new generation, which the bidder sees in its listings. While receipts come, it goes through one spool segment a tick, each at most every 2 s, and moves the wins of older generations ahead. No message or rule of the books changes.

**Tests.** `NeedlessHoldsTest.aPausedCampaignsMoneyDoesNotWaitForTheWinsOfOthers` failed first, with $2.80 held for wins of $1.40. `OverloadFaultsTest` and `audit` are unchanged.

The machine was shared in every run, at a load of 12 to 90 on 32 processors.

| Build | Answers of 503 | Money last seen held, of 50 s | Full bids and empty spools, of 60 s |
|---|---|---|---|
| First version | 134,000 | 34 s | 19 s |
| | 152,000 | 28 s | 16 s |
| | 206,000 | 40 s | 29 s |
| | 205,000 | **55 s, failed** | 36 s |
| | 69,000 | 13 s | 10 s |
| Final, on 8 processors | 128,000 | 24 s | 26 s |
| | 159,000 | 20 s | 21 s |
| | 52,000 | 15 s | 14 s |
| Final, on 16 | 339,000 | 28 s | 46 s |

The last column is the last reading that showed otherwise, and readings were 3 s apart.

**The first version starved one bidder.** In the run that failed, three spools emptied one after another while the fourth did not shrink. We infer from the code that the nearest sender fills the leader's queue up to its allowance, so a farther one's window falls to one batch. Moving wins ahead had made those batches a few wins each. A message of such wins now takes up to 250, from all segments, whatever the window. `PendingWinsTest` failed first, with one win in a message.

**Cost.** The control thread reads the remembered wins, up to 200,000, every 2 s while a spool drains. Other campaigns' wins wait for those that went ahead.

**Left open.** The backlog varies sixfold between runs, for reasons that we did not trace, so the 60 s are now the nearer limit. Spools still drain one after another, and not side by side. Wins past those 200,000, and wins that the disk has refused, keep their order. So do those of a dead broker's lease, since a bidder does not know which leases have ended. `audit` still makes no allowance for a campaign's own waiting wins, so it is stricter than the promise.
