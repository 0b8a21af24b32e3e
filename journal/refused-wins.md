# One receipt meant three things

## The problem

The receipt `GONE` said that a notice was too late, or that it repeated a win which had long been charged, or that these books had never made its bid. Each reader had to guess which, and five faults followed:

| Fault | How we knew |
|---|---|
| A win got 410 and was charged, as its bidder had sent it twice across the horizon | `record_charged_win_gets_410`: 22 of 535 |
| The exchange's late repeat of a charged win got 410, and was counted as refused | A repeat after 45 s, under a horizon of 30 s |
| A refused notice counted again after 32,768 others | `RefusedNoticesTest`, as an expected failure |
| Every start of a bidder counted its `*.refused` wins again | The manual said so |
| Those files kept every refused win, and so users' hashes, for ever | The manual said so |

## What we chose

**A win that is on record is never refused.** The archive already knows each win for 91 days, and the books already looked every refused notice up in it. [The earlier idea](bug-charged-win-gets-410.md) did so only for notices that were taken in time, which the failing ones were not.

A 204 says that the notice is saved. So a repeat that brings a price now corrects its win at any age, as a spooled one always did. Answering 204 and ignoring the price would have been less change, but it would have left an advertiser charged at the bid with the real price in hand.

**The count is of bids.** [The earlier fix](bug-refusals-overcounted.md) tried to tell our own copies from the exchange's repeats, which takes memory for every arrival. Counting bids needs no such distinction.

| Where to remember that a bid has counted | Verdict |
|---|---|
| In the note that `RefusedBills` keeps on the bid's money | Our first plan. That note is missing for a bid that is too old to judge, and for one that is refused ahead of its stamp. Adding it for those is dangerous: such a bid can still go on record by the fast path, which does not read notes. Its stale note would then say that it had not won, and a repeat would be charged twice. |
| Don't count the bids of other books | Simple, but after a restore that lacks a campaign, finance would no longer see wins that the exchange bills. |
| **A note of its own in the archive, under a key that no win has** | Chosen. It holds the day on which the bid counted, so the count can be taken back if a spool brings the win. The key includes the epoch, since other books use the same lease numbers. |

Notes on other books' bids are filed under minute zero. Their stamps may lie far ahead, and the archive expires a day by its oldest record, so they could have taken our own wins of that day with them.

**The old value of the receipt keeps its meaning for a bidder.** It is now named `REFUSED`, and a spooled win that gets it is kept. The new value is `GONE`, which is dropped. Making the new value the one for other books would have needed a test of the format in the bidder, and the wrong books may be at another format than the right ones.

**Hashes leave a `*.refused` file 30 days after the bid,** which is the longest cap, by the books' time. Never writing them would have been simpler, but wins that return after a mistaken `ledger init` would then count for no cap. A file is rewritten only when it is offered again, so a running bidder now does that daily too.

## Cost

One more note of about 7 bytes for each refused bid, and one more look-up for each win that goes on record past the horizon. We timed neither. `RecentRefusals` remains, in `books.released`, for replaying older entries. A bid of other books counts again once the history has expired its note, after 91 days.

## Tests

`RefusedNoticesTest` has a case for each of the first four faults, and `NoticeCommitterTest` shows that a win which is `GONE` is not kept. `RefusedWinsTest` follows a hash through its days. The simulator now requires that no win on record is refused, and compares each campaign's count with its model after every entry. The record checkers hold the count between the bids that surely were refused and those that may have been.

On real processes, `record_charged_win_gets_410` now gave 514 of 2,089 wins a 410, and none of those was charged. A run of `record_load.py` over a midnight held these rules, but showed two stale ones in its checker. A late repeat had corrected a win of a final day, which before only a spool could do. The promise check, too, took any 204 past the horizon for a fault. We found that by reading it.

## Tried by another

A model that had not written the fix read it, and found no fault. On real processes it repeated eight wins after their day was final, past a horizon of 25 s. All got 204, and none counted as refused. It did not try the `*.refused` files or a restore.
