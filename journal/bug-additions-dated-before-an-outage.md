# After an outage, members left a live audience early

**Found by** the [promise check of 0.4.0](promise-check-of-0.4.0.md), on seed 7610. The ledger had no majority for 9 s. An addition to an audience with a `member_ttl` of 20 s was sent at 82.0 s, and acknowledged at 83.7 s. From 95.3 s on, a campaign that blocks that audience bid for the user. Conversions of the same moment had the time 73.9 s, which is when the outage began.

**Cause.** The books date an addition or an event by their own time, so that no bidder's clock can. That time moves with the replicas' reports, and the first entries after an outage can come before a majority's. `DateWait` knew of that lag, but held only edits and bids, and only if a midnight might have passed. So an addition lost as much of its time as the outage had lasted, and could be expired when it was acknowledged. By reading, an event could also count on a day that had ended, and a longer `member_ttl` could bring back members who had expired in the outage.

| Fix | Verdict |
|---|---|
| Date an addition by its sender's time, if that is later | A new replicated rule. And the admin API reads its time from the same books |
| Hold every edit while the books lag | Budget edits would wait after each outage, for no gain |
| Hold the whole queue that events share with losses | Built first. It delays every loss after an outage, and so changes runs of the simulator that have no events |
| **While the leader's own count shows a lag of over 2 s, it holds batches that have events, and the two writes to live audiences** | Chosen. It is the leader's choice, so no format changes |

**Cost.** A final loss that is queued behind an event waits too. That lasts until a majority's reports arrive, which each replica sends at once to a new leader and otherwise each second, and for 4 s at most. Wins, renewals and cuts don't wait.

**What is left.** The leader looks again only when another second of ledger time has been lost, so a date can still be up to about 3 s early.

**Tests.** `DateWaitTest` sends a pixel's addition after a minute's outage, to a new leader and to one that was frozen. Both failed first. `AdminEntriesTest` has the two writes.

**Wrong guess.** Three earlier runs had events that were dated 2 to 7 s early, and we took that for an imprecision of the manual. Only the blocked member's bid showed that the same clock decides who is in an audience.
