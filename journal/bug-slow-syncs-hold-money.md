# Slow syncs slow the ledger's time, so money returns late

**Found by** an independent tester, which was a model, with `ledger_slow_syncs_hold_money`. b6e10370 lost its leader on such disks, so it could not be compared.

**How it showed.** With syncs of 0.7 s at every ledger node, a dead bidder's money was still held after 192 s where 160 are promised, and after 464 s where 340 are. No budget was passed and no win lost.

**Cause.** One step of ledger time is in flight at a time, and it covers at most 1 s. A commit that takes 1.4 s loses the rest, as if it had been an outage.

**At first it was not fixed.** The dropped time can't be made up later, as ledger time would then run faster than the permits' clocks, and a stamp must be the latest ledger time at which its permit can run out.
A longer step, or two in flight, needs the same room in every stamp, in the wall clock's ageing and in the search for overdue wins, and so a new rule in the log. A mistake there frees money that is still being bid, where this fault only keeps it for longer.

## The fix

The plan was a second clock: each step would log the real time that had passed, and periods' windows would be counted in that. Leases, claims, silences and the horizon would each have needed the same choice of clock, and a new format. It was not built.

The argument above had a gap. What must never be made up is time from *before an earlier entry*, whose permits have their stamps. Steps that follow each other into the log, each covering the time up to its own entry, make nothing up.
So `LedgerClock` lets steps be in flight together, and gives an entry several if it must. Each is still a second at most, so no rule of the books changes, and it works at any format.

The danger is that an outage looks like one slow commit, and would count against the wins' grace. So steps wait for each other as before, unless two commits in the last minute took between 0.5 and 5 s.
At first an outage then counted for up to 5 s. The simulator refused that in 1 of 400 seeds: repeated outages aged a win past the horizon 5 s early.
Slow commits still follow each other closely, so time now counts only within 2 s of the last one, which is what an outage could count for before.

| How slowness is judged | Lost in 300 s, when one entry in ten takes up to 3 s |
|---|---|
| Patience of the second slowest of 16 commits, plus a second | 28.5 s |
| Patience of 5 s while two of the last 32 were slow | 11.7 s |
| The same of 64 | 6.0 s |
| The same of the last minute, which was kept | Under 5 s |

Counting commits forgot too soon, as quick ones come ten a second. These figures are from before the rule of 2 s, under which a stall of 3 s loses a second. With steady commits of up to 3.5 s nothing is lost after the first two.

**Tests.** `LedgerClockTest` checks after every entry that ledger time has not gained more than a step on any earlier one. The simulator's `SLOW_COMMITS` judges both ends in true time.
Without the fix its first seed holds money too long, and a mutant that makes up an outage frees money early in the fifth.

**On real processes** the script first still failed, at 174 and 172 s of 160. Equally slow disks sync out of phase, so the leader took its own for the slow one and handed over about three times, for 8 s each.
With that mended too, three runs took 137, 139 and 137 s, with no election.

## Commits of over 4 s

Steady commits of 4.5 s still lost time. The 24 entries that may be in flight left in 2.4 s and committed in 2.4 s, and the silence until the next burst passed for an outage.
More entries in flight would have lengthened the queue of an overloaded log. So the leader now spreads its 24 over the time of its last commit, which changes nothing under 0.5 s.
With commits of 4 to 4.8 s, under 15 s of 300 are lost, most of them before two commits have shown that they are slow.

A lone stall still loses its length, less a second. No majority stored anything in it, so no win could be saved either, and the wins' grace must not run. That is the ruling's time without a majority.
