# Stalled commits hold a dead bidder's money past its time

**This is not fixed.**

**Found by** an independent tester, a model. In `record_stalls_delay_money` every ledger disk stalls for 3.5 s in every 4. A killed bidder's money was still held after 100 s, where 90 are promised.

**Cause,** from the code. [Ledger time](bug-slow-syncs-hold-money.md) counts at most 2 s after the last commit, and a lone stall counts for 1 s. The lost time adds up.

**Tried.** With `LedgerClock.SILENCE_MILLIS` at 5 s, 40 seeds of `SLOW_COMMITS` passed. We did not run the script with it, and did not keep it. The leader proposes those steps before it knows how long the stall will last, so a real outage among slow commits would take 5 s from the wins' grace. The simulator once refused just that, in 1 of 400 seeds.

**Not built.** The leader could propose nothing while a step is overdue, and cover the whole stall in its next entry if a commit comes within 5 s. A long outage would then cost no more than now. But a loss of the majority for 4 s would count in full, and the simulator's checks allow a gap between commits only 2 s. That trades money which returns late for wins which may be written off, so it needs those checks rewritten and read by someone else.
