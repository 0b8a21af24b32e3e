# A win that is too old to judge

## The problem

The archive knows each win for 91 days, and none that passed the horizon before format 6. For an older spooled notice the leader [searched its win log](wins-past-the-horizon.md), which took 428 lines in `OverdueWins`, `WinSearch` and `WinFinder`.
The win log is kept for 35 days by default, so the search could rarely answer what the archive could not. The books then wrote the win off, and one that had been charged was counted twice. `LastingWinsTest` had that as an expected failure.

## Options

| Option | Verdict |
|---|---|
| Fill the archive once from the win log, at the upgrade | Not built. It must run on every replica alike, and still has no answer past the retention. |
| Refuse the notice | It loses the only trace of a win that may be real. |
| **List it, flagged `unverified`, at no cost and outside every total** | Chosen. No figure can be wrong, and finance can match the line with the exchange's bill. |

A note in the archive keeps a repeat from being listed again.

## What it costs

A real first win that waited over 91 days is no longer counted as a write-off. With a `win_retention` above that, the search could tell the two apart, and now nothing does.

Before format 7, an entry with such a win needs a finding, and no leader makes one now. The batch gets no answer and stays in its spool until `ledger upgrade`, which holds up the wins behind it.
We preferred that to logging a finding of "not sure", which is the double count again. At format 6 it takes a spool that is 91 days old. For a shard that has just been raised from an older format an hour will do, so its spools should be empty first.

`Finding` and `RecentWins` stay, since old entries must replay.
