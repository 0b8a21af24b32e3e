# The books acted on a date that they had reason to doubt

Five known faults had one cause. A shard always has a date, and every rule used it, even when the shard or its leader knew that it could be wrong. Only the options marked as built were run, so the others have no numbers.

## Bids took yesterday's date after an outage

Ledger time leaves an outage out, so just after one the old clock reports still count as fresh. Bids were booked to the day before for a round trip, or for 3 s [if the link ports were cut](bug-new-leader-bids-on-ended-date.md). Edits had a wait for this, `DateWait`, but it gave up after 2 s, and it lived in the ledger's process, where the simulator never ran it.

| Option | Verdict |
|---|---|
| Silence the old counts when a replica that was unheard comes back ahead | A third refinement of who counts as heard. It leaves the round trip before any report, and a leader that has booted |
| Hold renewals until a majority has reported twice | Under a long cut the leases expire, and their money waits for a whole window. Two dead replicas' counts can still outvote a majority that has partly booted |
| Stop after every outage of over 8 s | Costs a round trip of bids at any hour, for a fault that needs a midnight |
| **The leader's replies stop the bidding while its own count says that a midnight may have passed** | Built |

`DateWait` is now part of the books' `Leader`, and no longer counts reports. After 4 s of ledger time no report from before the outage is left, so the books can judge by themselves, and `WallClock.hasFallenBehind` takes over. That one rule replaced both the counting and the limit of 2 s.
It notices an outage by the ledger time that was dropped, and not by its own thread's stall, because a leader can run on while nothing commits. The verdict belongs to an entry as it is proposed: by the time that its reply is sent, a later entry may have moved the books.

**Cost.** A leader whose machine has just booted stops the bidding until it has the time from the others, which takes two reports. With the link ports cut, an edit after such an outage waits 4 s, and not 2 s.

## An edit while the time was awaited changed a day that had ended

A cut left yesterday at $5 charged against $1. The manual said so, in place of a fix.

| Option | Verdict |
|---|---|
| Refuse edits meanwhile | A cut is valid at any time |
| Date the edit by the wall clocks | They are what is in doubt |
| Apply it, and undo it for days that turn out to have ended | A raise would let late wins overspend yesterday meanwhile, and each day would need its old budget stored |
| **Store the setting, and give it to the day that is current once the time is known** | Built |

No list of them is kept: a budget waits if the terms and the current day differ. Groups do the same, and a campaign that is created meanwhile has no budget on the ended day. No money is granted while the date is in doubt, so a cut loses nothing by waiting. A restore of a backup from such a time applies the waiting budgets too.
Shards get the time one by one. That is safe, because a round divides the least budget that any shard shows, and each shard takes a whole cut from its own share.

**Left.** `/v1/changes` lists the edit under the time at which the ledger stood. If the day turns out not to have ended, a late win in the wait is charged under the budget from before the cut. Its bid was sent before the cut.

**What failed.** The simulator's model had to learn the rule. We taught it edits and forgot creations, and 10 of 1,214 seeds said so. In 2 of 3,000 more, one entry set the time just before a midnight and then passed it. The books rightly gave the budget to both days, and the model, which looks once an entry, now allows that.
Our first rule also had a hole, which seed 1435 of a run with crashes and freezes found. The doubt ended as soon as a majority was heard, and an old report of a machine that had booted can make up that majority while the time is still 9 s behind. For that one report the waiting budget went to the ended day. A doubt now lasts until some report shows that the books have caught up, which takes a flag in snapshots.

## Days opened early after the clocks were corrected

After every machine has booted, the clocks are believed for up to 15 minutes. If they were ahead, every later day opened that much early, until an operator stepped in.

| Option | Verdict |
|---|---|
| Let only the calendar wait for the clocks | The plan. But the pacer, new campaigns, groups and flights all read the wall time, and would spend minutes past the end of a day that has not turned |
| Take the time back automatically, as `confirm-time --back` does | Clocks that leap back just after midnight would open yesterday again with no operator |
| **The time stands still until the clocks catch up** | Built. A majority's clocks could already hold the counts back by 10 s. They now can by what was believed on their word alone |

The first idea for the bound was `believedMillis`. But the next outage after an hour overwrites it, so a second boot on the same wrong clocks would have hidden the first. `trustedMillis` adds up until a confirmation, leaves out what a broker has witnessed, and stops at 15 minutes. Only clocks that agree may use it, or one slow clock in a bare majority would stop the time.

**Cost.** Paced campaigns stand still with the time. And after a true outage of ten minutes, a majority that leaps back by ten minutes reads exactly like a correction. If that lasts for ten minutes, the time stays behind once they are mended, `LedgerClocksDisagree` fires, and it takes `ledger confirm-time`. Of the two errors, this one opens no budget.

## A false date made groups forget their bills

A group dropped the bills and budgets of days that were over a week before its wall date. After a false date was taken back, a new member could spend that day's budget again. This had only been read, and `GroupTest.aFalseDateMakesNoGroupForgetWhatADayWasBilledOrItsBudget` confirmed it.
The plan was to keep the last eight days that have bills. That would have left the budgets of past days, which the same lines drop. The books already have a time that only ledger time moves, for deciding what is deleted, and groups now use it. It lags by the sum of all outages, so a group keeps that many days more.

## A range of changes missed those of a false date

The search walked back through a chain of records, and ended at the first that was too early. It now goes on, a date at a time, if the time was ever confirmed, since only that takes it back. The same fault needed no false date in groups: a move west takes their date back. Their chains are always searched whole.
Searching every campaign's chain whole would read a record for each date with an edit, up to 92, where one or two do now. A ledger that has been confirmed pays that. A flag in each chain would be exact, but older chains would lack it.

## Tests

`DateWaitTest`, four tests of `WrongClockTest`, three of `GroupTest` and one of `FalseDateTest`. We switched the rules off to see them fail, apart from the group's move west and the cases that guard the other side of a rule.
The simulator's `WRONG_DATE` now edits budgets after each outage, cuts the clocks' links across one, and corrects believed clocks before a midnight. It has seven more mutants. The search of changes is a read, and does not run there.

## Tried by another

A model that had not written the fix ran three ledger nodes of e0de861b under libfaketime, once for each case.

- **All were killed at 23:30, and booted four hours later.** While they awaited the time, it cut, raised, zeroed and raised again, paused, moved a zone east, cut an order, joined a campaign to it and created one. Then all were killed and booted again. None of 150 requests got a bid. After `confirm-time`, yesterday's budget was unchanged for all seven campaigns and the order, the new campaign had none, today had each edit, and 20 of 20 bids were booked to today. Five late wins were charged to yesterday under its old budget.
- **All were killed 8 s before midnight, and started 3 s after it.** All 827 bids after midnight were booked to the new day, and a cut that was retried throughout left yesterday alone.

The joining did add its campaign's spend to the order's line for yesterday. So does one made after the confirmation, as that date was still running further west and the line was not final.

**Seen.** When the clocks leapt past a midnight with no boot, the ledger rightly kept its own time and went on bidding. Of the 20 bids made straight after `confirm-time` had returned, within a second, 17 were still booked to the old date, within its budget. The likely cause is that a bidder learns of the leap only at its next renewal.
