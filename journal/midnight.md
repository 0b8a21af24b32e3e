# Crossing midnight without a recall

## The problem

Midnight started a new generation of every campaign in one log entry. Each account at each broker and bidder was
recalled, reported, opened again and granted again, and the entry repacked 92 days of history. An outside check measured
2 s for that entry with 40,000 campaigns, and 15 to 18 s without bids with 400,000. Bidders heard of the new day from
the ledger, so they booked to the old one for up to 1.5 s. The targets are no gap, 95% of the bid rate, and 0.25 s.

A renewal takes 0.2 to 0.6 s to come back, so no message sent at midnight can meet the last. A bidder has to turn the
day by its own clock, with money that it already has.

## The options

**Recall in small steps.** Not built. Each campaign would still go dry for a round trip, and book to the wrong day until
its step.

**Lease tomorrow's money ahead, as a second generation.** Not built. The ledger's accounts would stay simple, but every
holder would keep two accounts a campaign, and 600 bidders would open and return 40,000 each, every night. A total
budget would have to be split between the two.

**Let the same money back both days.** Built. Shortly before midnight a campaign's current accounts move to tomorrow,
and what they hold stays held on today as well. Its listing gives the time of midnight. A bid's token names the day by
the bidder's clock, and either answer is covered, so that clock decides nothing else. Holders report nothing and return
nothing: the whole cost is two listings a campaign, and none for one that is paused.

The old day's share follows the accounts while a bid for it can still be made, so a grant then needs room in both days.
After that it only falls, by the old day's own notices or with all that the accounts hold, and it is let go when the period of
its last stamp closes.

## Wrong turns

- The share also fell by whatever lapsed before its last period closed, since such money must have been bid before the turn.
  It need not have been bid at all. A broker lends new money to a bidder that has died, and then reports it as used under that
  bidder's last stamp. The simulator found an uncovered bid in one seed of 48,000, after two earlier fixes to the same rule for
  claimed wins. Lapses now leave the share alone.
- The calendar's lists grew by one element at a time, so creating 500,000 campaigns took 588 s. And campaigns that stayed due,
  such as those that had changed zone, used up every step and left the rest to turn in one entry.
- We meant to keep new grants off the old day by telling holders the ledger's wall time with each permit. But a bidding
  thread reads its permit before it reserves, and a deposit can come between the two. Requiring room in both days until
  every older permit has run out needs no order between messages at all.
- Which campaigns are due was first derived from the current wall time. Once turning takes many entries, a replica
  loaded from a snapshot in the middle would have chosen differently from one that kept running. Each campaign now
  stores the time that it was last brought up to.
- A day could share twice. After a false date, or a move across the date line, it was today again while the false day's accounts still held money for it.
  Opening the real tomorrow then overwrote its share: 80 of 90 timely wins were written off, and $10 stayed held for good. The simulator had wrong
  clocks and midnights, but never together. Such a midnight now recalls the money instead. `RandomHistoryTest` mixes them, and 39 of its 150 seeds failed before.
- A restore across two midnights skipped the day between, whose wins got 410. Opening skipped days as the calendar turns would also have opened
  the eve of a false date, and once that was final the real date could not come back. So a win from before the restore opens its day.

## What it costs

- The old day's last open bids are held on the new day too, for the win window. That is small for a budget that was
  spent evenly, and would not be with windows of hours.
- A campaign that had spent the old day's budget gets the new one's a few seconds after midnight, when the last permit
  for the old day has run out.
- A bidder whose clock is fast books to the new day early, by at most the lead: 10 s, plus 0.2 ms a campaign.
- If the ledger was down when it should have prepared, all campaigns turn in one entry, still without a recall.
