# Erasures were ordered by wall dates alone

**The problem.** Five known faults had one cause: a date stood in for an order, or was believed when nothing bore it out. Three had tests that were expected to fail, and two came from reading.

| Fault | How it showed |
|---|---|
| An erasure took the false date of a list that had its user | That user's later wins did not count until the false date: `users_false_dated_list_lifts_cap` |
| The feeder told a new erasure from a handed-in one by its date | While the time was awaited, a handed-in one dropped later wins |
| A list's end was counted from the books' time at its upload | Just after a long outage that is the outage's start, so the list ended early |
| A win kept the date of a bidder whose clock had just leapt | It counted for too long, and a rebuild brought it back after an erasure |
| After a restore, any node of a region ended the wait for its erasures | A node on an empty folder did, and erased users were targeted |

## An erasure has two times

An erasure's one date did two jobs. Among lists it is a logical clock: an upload is dated after every erasure, and an erasure no earlier than any list that has its user. That is exactly the log's order, even with false dates. Among wins it is a real time, which parts earlier bids from later ones. The fault was that the first job could push the date into the future, and the second then believed it.

So from format 9 an `Erase` has `bidsUntilMillis` beside its date, and only that decides about wins. Since the date can now do no harm, it also rises with each erasure of one user, so a profiles node's file never takes a new one for an old one.
An erasure that is handed in has only the file's date. The books cut its reach among wins to their own time, since it was made before now.

| Weighed on paper | Why not |
|---|---|
| Drop the lists' dates, and have an erasure take its user from every list before it in the log | This was the first plan. A profiles node's file has only a user and a date, so after a restore the erasure would miss the backup's false-dated list. Bidders also hide another letter case's entries by date. Each needed a mechanism of its own. |
| Date lists afresh when the time is taken back | Stores keep the entries with their old dates, under the same list. |
| Note each shard's place in its win log in the erasure | A bid from before the erasure may be billed after it, so the time is still needed. |

## The ledger says what a store loses

The feeder's `levelMillis` is gone. Each erasure in a batch says up to which date it takes stored wins: all of them if it was made at its place in the log, and otherwise those up to its time. After a restore the earlier erasures go by time too, as a store may hold later wins that the books have lost.

"All" is right only if the store has no win that follows the erasure. Two things could break that, and both were found by reading:

- A rebuild sent erasures a page at a time, beside wins. It now sends only erasures until at most a page is left.
- A ledger node's replica of the first shard may lag behind its others. If another shard has a win that is dated after that replica's time, the node catches up before it answers. Doing so for every batch would add a round trip between regions to each.

At format 8 no erasure is marked, so until `ledger upgrade` stores go by dates alone. A win that is dated ahead then outlasts an erasure, which only holds bids back.

## A list's end

The end now follows the clocks until a majority has reported since the upload. That alone has the opposite fault: a list that is uploaded in the last second *before* an outage would outlive its `ttl` by the outage, and the two look the same in the log. So the upload carries its sender's clock, and if that agrees with the books the end is fixed at once. Making each upload wait for the reports would cost it up to a second.

## Wins that are dated ahead

The books date such a row's bid back to their own time plus 1.5 s, which is the least that an erasure reaches. Its notice moves by as much. Bounding the notice by the books as well was the plan. But a notice that waited in a spool through an outage is truly later than the books, until their first report, and dating it back would lift short caps.
So a win whose notice alone came in the few tenths of a second after a leap still counts until that date. That only holds bids back, and an erasure takes it for good, since rebuilds go by the bid's time.

## Which folder may report after a restore

A profiles node's file already lists each epoch of the books that it has followed. It now sends that list, and its report ends the wait only if the backup's epoch is in it. The wait protects only the backup's lists, so any folder will do once those are gone. `profiles --accept-loss` gives up the old folder.

Keeping each folder's mark in the books was the other way. But a node that moved to a new disk between the backup and the loss has every erasure, under a mark that the backup does not know, and backups of format 8 know none.

## Tests

`UserBookTest`, `CappedWinTimesTest`, `FeederFaultsTest`, `ErasureKeeperTest`, `UsersTest.whatAFastClockHasDatedKeepsItsPlaceInTheOrder`, and the scripts `users_false_dated_list_lifts_cap` and `users_new_folder_reports_for_old`.
With the four rules switched off, six of the books' tests failed. On the last release the second script retargeted the erased user in 37 of 40 requests.
The simulator has no users, so there is no mutant. No test covers the lagging replica. These ran once each on real processes, and are no tests: old and new ledger and profiles nodes together, a rebuild with over two pages of erasures, and `--accept-loss`.

**Mistakes that the tests caught.** The first version wrote the new tags after a header of format 7, which drops them in silence. It also took a constructor of `NoticeFields` for a copy, which would have logged an empty row.

**Cost.** About ten bytes for each erasure in snapshots and batches, and about 60 in each ledger node's heap, by estimate. The speed was not measured.

## Tried by another

A model that had not written the fix ran erasures through restores, rebuilds and a mixed fleet, as [the second feed's entry](second-feed.md#tried-by-another) tells, and saw no wrong answer. `users_false_dated_list_lifts_cap` passes.

It also lost the profiles node's folder in a restore. Nobody was targeted, and the audience said why. That held after a second restore from a backup of the waiting books, and after one of the two lists was uploaded again. Once both were, targeting came back. Erasures got 200 meanwhile.

**Found by reading, and left.** A backup of format 8 is restored by that format's rules, so its books don't note which epoch they lost, and any folder ends the wait. That takes a backup from before `ledger upgrade` and a lost folder at once. The manual now says so.

**Not tried:** wrong clocks, beyond that script, a list's end after an outage, and a lagging replica of the first shard.
