# Where events and unverified wins wait

## The problem

A click, a conversion or a pixel's addition that had no receipt within 2.5 s was dropped, and so was a win under a key that its bidder lacked. [The bug](bug-outage-drops-events.md) has the figures.
They could not simply join the spool. Anyone can send events, the spool is unbounded on purpose, and its wins hold money by claims.

## Options

Only the last row of each table was built, so the verdicts on the others are from reasoning.

| When to write | Verdict |
|---|---|
| Answer a pixel only after its commit | A browser never retries, so a 503 loses the same member. It would also keep connections' places for 2.5 s each |
| Write once the ledger has failed to answer | A kill would still lose the last 2.5 s of pixels that got 204 |
| **Write each event as it comes, and delete it once it is answered** | Chosen. It is what a win's first write does, and one mechanism then covers outages, kills and floods |

| Layout | Verdict |
|---|---|
| One file that is cut back when all is forwarded | Under steady traffic that moment never comes, and one shard that is down holds up the rest |
| One file of fixed blocks | Our first design. A free block must be overwritten to be rid of its users' hashes, a torn overwrite looks like damage, and the file never gives its room back to the spool |
| **One bounded folder of 64 KiB files, named by kind and shard** | Chosen. Deleting is atomic and frees room, and a start reads only the names |

## The design

- `KeptFiles` knows only records. Each `KeptShare` has its own bound, so a flood of clicks or of forged tokens takes no room from true wins or additions. One thread of its own does all its writes.
- Each queue forwards in rounds (`KeptPace`). A round is eight times what the last one settled, from 1 to 1,000. We first meant to drop what the books answer with `FULL`, but they also say that while they await the time, which is just when a backlog arrives. Retrying it all at a fixed pace would let 600 bidders flood the log. With rounds, a stuck queue costs one offer a second.
- An addition keeps the time at which it was taken, and the books already left out one that an erasure covers by that time. So forwarding needed no new field, and works before `ledger upgrade`.
- A dropped addition becomes an addition with no user, which marks its audience from format 10 on. That word has a share of its own, and is kept like any event. A cookie with a placeholder id hashes to no user too, and would have let anyone stop a blocking campaign with one call, so the pixel now passes over it.
- A refusal of an unverified call is final only if the settings were not replaced while it was read. Otherwise old keys could meet the news that the pins are current.

## What it costs, and what is left

- An event takes one more encoding and a short lock on the thread that reads it. Bid requests and verified wins run no new code.
- The folder takes up to 128 MiB of disk, and 32 MiB of heap while the disk fails.
- An addition whose receipt comes late is sent again, and counts as a renewal. After a stall of 2.5 s, 2,500 pixels showed as 3,128 `additions`.
- A kill loses what was not yet written, which is 2 ms of events or the length of one sync. A loss of power loses about 100 ms. Neither marks an audience, since nothing knows of it.
- A damaged file marks the audiences that its sound records name. One with no sound record is counted and logged, and marks none.
- A click whose bid is over a day old when it reaches the ledger is not counted, since the books can no longer tell its repeats.
