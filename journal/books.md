# One shard's books

Accounts are now rows that copy on write in one place: see [flat books](flat-books.md#snapshots).

Only the chosen designs were built. The others were ruled out by reasoning, not by measurement.

## Snapshots copy on write, a page at a time

With 400,000 campaigns a snapshot takes over 2 s of CPU to encode, longer than a permit, so encoding it on the applying thread
would stop all bidding. Immutable state would make every win copy its account's 65 open periods. Instead each campaign and each
bitmap is a page. Capturing only notes the pages (about 130 ms at 400,000 campaigns; we had guessed 20), another thread encodes them, and
the owner encodes a page first only if it must change it. The price is a rule: call `beforeChange` first. The simulator holds
us to it, by writing each snapshot late and comparing the rebuilt replica with the leader.

The shared `Lease` changes an account before it calls back, which would let a half-applied report into a snapshot. So an account
keeps a second copy of its reported totals, and snapshots write that.

## Grants are totals under a ceiling

The pacer sees the applied state, some 150 ms and several entries behind. Proposed as increments, the same allowance would go to
each of eight brokers. An allotment instead names the total to reach and a ceiling for charged plus held money, and the books cut
it to fit. Repeats and overlaps then do no harm.

## A step names the time that it starts from

"At most one step uncommitted" in the leader alone fails when an entry is lost (time stops) or retried (time runs fast). A step
applies only if ledger time is still where it started, so the leader may propose again after 2 s without knowing what became of the last.

## The win window and the horizon go through the log

Read from each replica's own file, they would make replicas close periods at different entries during a rolling change. Changing
them is a trap too: a longer horizon would accept repeats whose bitmaps are gone, and a shorter window would free money that bids
still need. So both lines only advance, and after a shortening nothing closes until the old window has passed.

## A move west stretches today

When a day ends and the new zone is still on the same date, either the next date opens early or today runs on. We let it run on:
a date then never starts before its own midnight. An `even` campaign may be quiet for those extra hours.

## Time-zone rules go through the log

At first each replica took midnights from its own JDK. During a rolling upgrade two JDKs can disagree about a zone, and then
turn its day at different entries; one that lacks a new zone could not even decode the entry, and would stop at every replay.

| Option | Why not |
|---|---|
| The leader logs each day's end | A day could not turn until the leader had spoken, and a new campaign's first day would need the same. |
| A table of offsets for the coming year | It runs out, so it needs refreshing, and a rule for when it has. |
| Ship one copy of the database in the release | Two releases disagree just as two JDKs do. |
| **An edit carries its zones' rules, and the books keep the newest edition** | Chosen. The yearly rules hold for ever, so nothing runs out. |

Had the leader's rules simply won, a mixed fleet would flip at each election, so the edition decides. A leader with a newer one
logs it. An offer now holds its zone's name, and not a `ZoneId`, which can't be made for a zone that the JDK lacks. Bidders still
use their own rules for `hours_of_week`, which moves no replicated state.

## A restore counts ids on from the wall time

A fixed jump would reuse ids if one backup were restored twice. Lease ids and feed sequences restart from the time of the restore.
Campaign numbers can't jump, as they index arrays, so the books remember how many the backup had, and refuse an old token that names a later one.

## Known limits

- Heap: every broker holds an account of every open campaign, so 400,000 campaigns and eight brokers are 3.2 M accounts, and
  1.4 GB before the first win. An hour of bitmaps at 120,000 wins a second does not fit beside them in 2 GB; that takes two shards.
