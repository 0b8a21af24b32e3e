# The books never guess a lost past

## The problem

A restore loses edits, so the books don't know under which budgets the open bids were made. [The last design](bug-12-restore-writes-off-timely-wins.md) guessed.
It remembered the limits from before a cut for the backup's own bids, and kept up to 32 MB of written-off notices for a later raise to pay. Four cases stayed open, each with a test that was expected to fail,
and that entry shows why: two pasts leave the same backup, tokens and edits, and have different right books. The wins that a raise did pay also stayed counted as late.

Only the operator knows which past it was. So the books now say what they can't cover, and wait to be told.

## The design

A win of an earlier epoch that free money does not cover is written off with the reason `restore`. It is not called late, and it counts against the budgets for new grants, so a repeated raise can't be spent twice.
`ledger settle` logs the stated budgets, reads those lines from the win log, and offers them to the books a thousand at a time. The books check each against its own note in the archive,
so a repeat, or a line that the caller has wrong, charges nothing. The win log is the only list of such wins, which removes the cap.

| Question | Options | Choice |
|---|---|---|
| The day becomes final an hour after its end, and the operator may be later | Charge on the current day, as a spooled correction is shown; or keep the day open | Keep it open. The first would show a day charged above its budget for yesterday's impressions. `final: false` is simply true, and keeps finance from invoicing the day. |
| When may the day close? | A horizon after the statement; or when the command says so | When the command says so. With a short horizon and a long win log, a timer could close the day in the middle of the scan. A write-off that arrives during the scan reopens it. |
| Does a statement change the day's budget? | Set it; or only bound these charges | Only bound them. After a cut from $10 to $2, stating $10 must not let the campaign bid again. |
| Does a raise still charge them by itself? | Keep that beside the command; or drop it | Drop it. It needs the list in memory. `ledger settle` with no file goes by the budgets in force, and closes no day. |
| Is a win after the wait late? | Yes; or unknown | Unknown, as it may have waited in a spool. It can be settled too. A stated budget bounds the charge either way, and held money counts in it. |

Only the chosen options were built.

## What a tester found

A model that tried the command on real processes found the money exact, and the report wrong. An old day became final as it closed, and so dropped out of the answer, which said that nothing was still written off.
An operator who had forgotten the total budget was told that all was charged, and could not state it again. The answer is now read before the days close and names the budget that binds, and a total that nobody stated closes no day.

## What it costs

- A wrong statement overcharges an advertiser. `/v1/changes` has each one, with the token's name.
- A cut that is made after a restore now writes off the backup's own open bids above it, where the remembered limits charged them. They are charged when the earlier budget is stated.
- A day with such write-offs is never final until someone states its budget. It and the campaign's later days stay in memory meanwhile.
- The old rules can't be deleted, since a restore that 0.2.0-beta.2 logged must replay. They are in `books.released`, and at the end of `RestoreWait`.

## What no statement can mend

A late win that the backup lacks looks like a timely one, and can take the last of a budget before it. One of the two is written off whichever it is, so the sums are the same to within one bid.
A window that only the lost ledger had is not waited for. Its wins are written off if new bids hold the money, and settled if that money returns. The manual says to restore under the longest recent window.

A restore also resumes a campaign that was paused after the backup, and nothing that survives says otherwise. Bidding stays stopped until the operator starts it, and `ledger restore` now names pauses and cuts.

## The alert

`MoneyWrittenOff` compared one counter with its own past, which a restore takes back. [A subquery on the leader's minimum](bug-restore-hides-write-offs.md) still missed what was written off before the first scrape.
The count now starts from zero at a restore, under a new `epoch` label, and all of a new series is new. Shard 3 of `alerts-test.yaml` is that case. A Prometheus that has not seen a restored ledger for 75 minutes fires once for its old write-offs.

## Tests

`OpenBidsAtRestoreTest` has the cases, and `ops_restore_raise_follows_wins` runs the command. The simulator's `RESTORES` ends by losing a raise and settling it in two steps, and six mutants fail there.
