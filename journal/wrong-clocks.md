# Surviving a majority of wrong clocks

From format 7 on, [steady-time](steady-time.md) replaces most of this.

## The problem

The shard's wall time was the replicas' median, and never went back. An outside check put two clocks of three a year
ahead for 4 s. Every campaign turned to next year and stayed there, flights ended, and the next snapshot deleted the win
log, whose retention counted from that time: 5 of 25 acknowledged wins were left.

The ledger can't refuse a jump, as a real outage of three days looks the same from inside the log. Ledger time stands
still in both.

## The options

None of the first three was built.

- **Wait before believing a jump.** After a real outage the shard would bid on a day that is over, or not bid, for the
  whole wait. A clock that is wrong for longer than the wait still leaves the date stuck for a year.
- **Ask the monotonic clocks.** They tell a leap from an outage, but only on replicas that kept running. A machine that
  boots with a wrong date is the usual way to get one.
- **Let an operator set the date back.** That is no fix for a fault under default settings.
- **Make a reading reversible, and keep it away from deletion.** Built, with the second option in front of it.

## What was built

1. *Deletion uses a time that has surely been reached:* the first wall time plus the steps of ledger time. It falls
   behind by every outage, which only keeps data longer. Win-log blocks are dated by it too. Dated by wall time, one
   block from next year would have blocked retention for a year. Plain ledger time would not do, because a restore moves
   it by a wall reading.
2. *The wall time can go back*, when a majority's latest reports are each over a minute behind it, and not before the
   time surely reached. The plain median could not be used for this. With two replicas dead, their stale reports and one
   slow clock make a "majority" that is behind.
3. *A date has one `Day`.* Going back resumes it with its spend. A false date that had wins waits, not final, and
   counts against that date's budget when it really comes.
4. *A running replica ignores a leap for 30 s* (`SteadyClock`). Without it, the 4 s fault would still hand every spent
   campaign a fresh budget for those seconds. A longer wait would be safer against bad time servers, and would delay
   every deliberate correction by as much.

## Not solved

- A day that has become final stays so. If the clocks are wrong for longer than the horizon, the campaign comes back to
  the *next* date, early. If they stay wrong across a false midnight and a horizon after it, a false date becomes final,
  and the campaign stays ahead. Nothing is deleted in either case.
- A cluster that is founded, or upgraded, with wrong clocks takes that time as reached.
- Bids made on a false date spend that date's budget, so the real day's bill can be up to two budgets.
