# Wins that outlast the horizon in a spool

How a win is corrected, and what money waits for that, is now in [wins whose price can still change](correctable-wins.md).

The search of the win log has since given way to [unverified lines](unverified-wins.md).

## The problem

The ledger tells repeats by bitmaps, which it drops at the horizon. A bidder that was cut off for longer forwarded its spool, got "gone" for every win, and deleted it.
All that was left was a count. Simply recording them would double some: a receipt can be lost, and an exchange may have retried in another region.

We reproduced it with a 40 s partition and a 30 s horizon. The cut-off bidder spooled two wins, one of which had been committed before. `f5b803d` lost the other and counted both as refused.
`9ca3548` has each once.

## Options

Only the last was built. The sizes are estimates at 20,000 wins a second.

| Option | Why not |
|---|---|
| Keep the bitmaps while any bidder may hold a spool | Nobody knows which bidders exist, and they grow by some gigabytes a day |
| Write dropped bitmaps to a store of their own | Quick to look up, but a second store to repair, back up and restore, and blind to wins recorded before it existed |
| Record every one, and drop repeats when reporting | Totals are kept in the books, so they would be wrong |
| **The leader searches its win log, and logs what it found with the batch** | Chosen. The win log is already on every replica, and is the truth about what was recorded |

The search costs a read of the log from the time of the bid, once: it remembers which minutes each file has. That grows with the partition, and is paid
only after one that outlasted the horizon. We have not timed it at full size.

## What makes it exact

- A bid past the horizon can be recorded by no other path, so a search can miss only the wins recorded this way since it began. The books keep the last 100,000 of those,
  and refuse a finding that is older than the oldest they forgot.
- A batch waits while the search runs. Forwarded batches are therefore never merged with live ones.
- Each row now has the ledger time at which it was recorded. Wall times can be wrong, and a row's own stamp gives no lower bound, so nothing else says where a search may start.

A batch stops at the first win that lacks a finding, and gets no receipts. In seed 830170292371 of `d0b02d8f` such a batch held a zero, and a later batch of the same entry
recorded that bid at its price. The books were right, but the simulator matched rows to unanswered notices by bid alone, and held the row to the zero.
It now also matches the notice's time and, for a first row, its kind. A row that no notice accounts for still fails the run.

## A livelock

At first the leader dropped a batch to search, and logged it when the bidder repeated it. By then another of its wins had crossed the horizon, so it was
dropped again. 1,200 wins spread over 300 s waited 299 s, and the spool behind them too. That failed the promise check's `spools` scenario in three of six runs.

| Option | Outcome |
|---|---|
| Search for the wins that are about to cross too | Wrong. Until it crosses, a win can be recorded by the usual path, which the finding would miss |
| Wait until the nearest wins have crossed | Not built. Each wait brings the next ones near |
| Receipts for part of a batch | Not built. It needs a new format, and a bidder that splits batches |
| **The leader holds the batch, and logs it in parts** | Chosen. Wins within 2 s of the horizon go in a part of their own, so only they are tried again |

We had thought that holding could not work, because a broker forgets a batch after 4 s. The leader knows a repeat by its wins, and answers the latest copy.
A batch of 6,000 wins, of which one crosses every 50 ms, is now answered within 3 s.

## Which day

A win belongs to the day of its bid, a final day can't change, and the lines must sum to the spend. For a win whose day is final, one must give. We kept the last two, because
invoices rest on them. It is written off on the campaign's current day and flagged. Charging it there would spend today's budget on yesterday's impression.

If the win log no longer reaches back to the bid, the win is recorded and written off. It may then have had a line once, but nobody is charged twice.

## Correcting a price

An unpriced win is corrected by a line of differences. Rewriting its line was not an option, as a reader with a cursor would never see the change.
A bitmap remembers the wins that were charged their whole reservation, which may be every win of an exchange whose pixel fires first. The rare others share the list of 100,000.

A bid for 40 impressions whose first notice had a price and no multiplier stayed charged for 40, though a later notice billed 10. Such a notice is now a kind of its own,
between unpriced and complete, and a notice corrects a win only if it says more. Calling it unpriced was not built: every win of an exchange that never fills the macro
would be flagged, and none of its notices could correct an unpriced win. A bitmap can't hold these wins, as their cost depends on the price. They have a second list of 100,000,
so that they push out nothing else. That list at first only had its cap. The simulator's `MANY_DAYS` showed the snapshot growing, so it now forgets wins at the horizon.
