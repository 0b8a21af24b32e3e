# Closing each period by its own window

Each period has one window and closes by it. From format 5, the bids of a new window are [stamped in periods of their own](#periods-of-their-own).

## The problem

Periods closed in order. So a `win_window` of 1800 s that stood for four seconds held all newer money for half an hour: a lease
that was opened 10 s after the window went back to 10 s, and then died, should return its money in 50 s and took over 1,800.
[We had called that unavoidable](agreed-settings.md), because money is reported under the newest stamp that it may have been spent
under. A bid of the long window can thus be counted in a period of the short one, and closing that period early would free it.
The simulator agreed with us, since it allowed every lease the longest window that had ever been in force.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| One window for each lease, and brokers change leases | Bidders' leases end with their broker's, so every change of window would stop the bidding for a moment. Leases live for days, so without the change newer money would still wait |
| A new generation of every campaign | A recall of all money, which [midnight](midnight.md) was rebuilt to avoid |
| Hold the short periods for a fixed time, the longest that a report can lag | A thread that pauses between sending and counting a bid has no such bound |
| Report used money for each window apart | A new field in every report and account, for an event that is rare |
| **Bound the long window's unreported bids by what the account had** | Chosen. It changes no message and adds no field to an account |

When the last period of a longer window ends, no more bids can be made under it. Those that are still unreported were made with money
that the ledger sees as unspent, or that was reported under later stamps. That sum is added to the long period, and taken off what the
closed periods have left unresolved. So exactly that much less lapses until the long period closes, and it is all money that was leased under the long window.

We first meant to take it off the next period instead. If the window grows again inside that period, it closes later than the one before,
and the added sum would lapse before the subtracted one counted. Taking it off at once is safe in any order.

Two of the first 700 `WINDOWS` seeds then held too much. Money that was reported late, under a stamp of the long window, was counted in its period and
in that sum as well. Such a report now counts as closed, against that sum. Sending it to the next period failed when the window grew again in that one.
And a lease that had gone silent was held for a window that began afterwards, so the sum now goes no later than the lease's newest stamp. That scenario exists because the usual one has windows of a few
seconds, under which no wrong wait is overdue: it noticed none of the three mutants of these rules in the minutes that we gave it.

## What else had to change

- **Claims** remembered each closing by the first period that it left open. They now remember it by the period that follows each run of closed
  ones, and a new claimant notes the runs that closed without it. Permits name the newest period that is about to close.
- **The horizon, final losses and midnight's shares** still go by the oldest open period, which is safe and holds no money back from grants.
- **An upgrade** may come while newer periods are already overdue. Closing those at once would surprise bidders that have not claimed for them,
  so the periods from before the upgrade close in order.

## Periods of their own

Stamps run up to 5 s ahead and settle in periods of 5 s, so at first a period could hold bids of both windows, and waited for the longer. Money that was bid 0.5 s before
a raise was still held a minute later in 20 of 20 phases of the period, and the check of the promises met that on a real fleet.

| Option | Outcome |
|---|---|
| Tokens and reports name their expiry | Not built. It changes every token and report, and the old rules must stay for old logs. Reports would still merge two windows' money |
| Permits go on naming the old window until their stamps reach the next period | Not built. A change would take up to 10 s to show, and a short one might never |
| Move the permits' own stamps ahead | Wrong. Votes and claims use them as a clock |
| **The terms name the first stamp of the window, and no bid takes an older one** | Chosen. A stamp need only be an upper bound, so it can jump to the next period that no old permit reaches |

This is settling by expiry in all but name: a bid's stamp says when its money lapses. A broker reports all its used money as soon as it hears of a change, so that it is not merged with later bids.
After a shortening, what accounts have unspent is set aside when the last long permit runs out, after 5 s, and no longer at the end of its period.

Each change moves the first stamp on by a period, so it must be bounded. We first let a third quick change share a period with the second. Nine of 300 `WINDOWS` seeds then freed
money early, as that period still took bids after it had been set aside. Such a change now waits for its turn, which takes at most 5 s.

## What it does not do

A report has one stamp. So what an account bid in about the last 0.3 s before a raise can be reported together with later bids, and wait with them. A dead bidder's
money belongs to its broker's lease, and waits for the window under which the broker reports it.
