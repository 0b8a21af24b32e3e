# One shard's books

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

## A restore counts ids on from the wall time

A fixed jump would reuse ids if one backup were restored twice. Lease ids and feed sequences restart from the time of the restore.
Campaign numbers can't jump, as they index arrays, so the books remember how many the backup had, and refuse an old token that names a later one.

## Known limits

- Midnights come from the JDK's time-zone rules. Replicas on JDKs that disagree about a campaign's zone would turn its day at
  different entries, and diverge. Logging each day's end from the leader would close this.
- Heap: every broker holds an account of every open campaign, so 400,000 campaigns and eight brokers are 3.2 M accounts, and
  1.4 GB before the first win. An hour of bitmaps at 120,000 wins a second does not fit beside them in 2 GB; that takes two shards.
