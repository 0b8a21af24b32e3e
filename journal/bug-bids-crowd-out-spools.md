# After an overload, bids came back before the spools had drained

**Found by** CI, twice in two runs: `OverloadFaultsTest` saw a paused campaign hold $1.02 after 50.6 s, and $0.72 after 51.6 s. It was a regression from [the fix for an idle log](bug-81-starved-ledger-changes-leader.md).

**How it showed.** Each $0.02 that left `held` was one more win, so all of that money was for wins in spools, and no claim asked too much. Those wins came at 21 a second until 13 s after the overload, and then at 5.
The exchange's record shows that full bidding returned at that moment.

**Cause.** The throttle took the log for idle if the receipts for *new* wins did not say that it was behind, and over half of the spool's receipts were for repeats. In the simulator a repeat costs the log nothing. On real processes it costs the leader's thread,
and a trace showed about 52% repeats while the *spool's* receipts said "behind". The share then rose to 1 in 12 s, where it had taken 35. New wins go first, so the spools got what was left.

**Wrong guesses.** We suspected the rarer copies of claims, and the count that had moved to another thread. Neither could give a held amount that equals the waiting wins.
Two clusters side by side on eight processors, to compare the builds, starved both and showed nothing.

**Fix.** The log is not idle while the spool's receipts say that it is behind, and the share then rises no further than a fifth. The quick rise ends at 5%, as its journal entry had said.

| Tried | `STARVED` seeds 0 to 59 that fail |
|---|---|
| Before | 1 |
| The share stays where it is while the spool is behind | 3, seed 9 among them. A lasting overload needs a share of a tenth |
| It rises to a fifth | 1, at 83% |

**Tests.** Two cases of `BidThrottleTest` failed first, with a share of 1. `OverloadFaultsTest` is unchanged.

**Cost.** After an overload, a bidder passes over four fifths of its requests until the ledger has caught up with its spool. Seed 186327310378804 commits 78% of what it could, where it had 81%.

**Left.** That test's margin depends on the machine. The 3 s before the throttle acts leave about 115,000 wins, and beside seven other clusters its ledger commits about 2,200 a second. The audit allows 50 s, and makes no allowance for a backlog, though the promise does.
