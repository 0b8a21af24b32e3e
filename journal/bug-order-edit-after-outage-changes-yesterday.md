# An order's edit that ends an outage across midnight changes yesterday's budget

Found by an independent tester, a model. State: Fixed.

**Promise.** L33: after an outage that may have crossed a midnight, no edit changes yesterday's budget. G11: a group's daily budget applies from today on. G4: its members' charges never pass it.

**How it showed.** In `money_order_edit_after_outage_changes_yesterday`, the ledger has no majority from 14 s before midnight until 6 s after. Raises of orders from $1 to $100 a day are first sent 4 s after midnight, and retried. Some also raised the day before, which no later edit can reach. A late win then took that day's charges to $2. It is a race of about a round trip. With frozen nodes and equal delays, one run of two showed it. The script cuts the Raft ports and delays the link ports by 0.1 s, and showed it in two of two.

**Cause.** [The fix for campaigns](bug-edit-after-outage-changes-yesterday.md) holds edits while `DateWait` is on, but `AdminEntries.isReady` holds only an `EditCommand.Edit`. A `GroupCommand.Write` goes to the log ahead of the replicas' wall times, and `GroupTable.set` dates its budget by the time before the outage.

**Wrong guesses.** None.

**Relatives,** by reading. Advertisers take the same path. So does a `GroupCommand.Copy`, so shards can differ on yesterday's budget. A cut lowers yesterday's, and a removal lifts it.

**Fix.** `AdminEntries` holds every command but five: a turn of a stop switch, its copy, `ConfirmTime`, `Reaffirm` and `Piece`. So rates, audiences, deletions and any new command wait too. Those five pass the held ones in their queue, or a stop would wait behind an order's edit.

**Tests.** `AdminEntriesTest`, which failed first, and the script.

**Cost.** The other commands now share the edits' wait of up to 2 s. A stop in that time may be listed at the time before the outage.
