# After a restore, timely wins were written off with the budget unspent

**Found** by an independent tester, a model. A broker was restarted after the backup, and bid $40 of $50 under its new lease. After the restore all 400 wins were flagged late, and $5.60 was written off.

**Cause.** A win is paid from its own account, and the backup had none for the newer lease. So it was paid as a late one, from free money, while the backup's dead leases held the rest.

**Fix.** Nothing is granted during [the wait](bug-10-restore-forgets-open-bids.md), so holds protect nothing then. A restore releases all that is held or kept, and a win of an earlier epoch is paid from free money and recorded as in its window.
Its corrections are paid in the same way, and a final loss is remembered without an account.

Letting such a win draw on the dead leases' accounts, as the tester proposed, would have needed a rule for which account, period and day gives up what. Releasing them needs none.

The first version forgot that holds also outlast a cut. With nothing held, a budget that was lowered below its open bids, as the manual invites, wrote their wins off.
So the wait remembers the limits from before a cut, and charges its bids up to those.

**Tests.** `OpenBidsAtRestoreTest.whatTheBackupHeldOrKeptPaysForLaterBids` and the cases on corrections. `RESTORES` fails a timely win that is booked as late. `ops_restore_writes_off_timely_wins` passes.

**Cost.** `held` shows zero during the wait. A raise of a budget that the restore lost must be made again at once, or the wins above the old budget are written off.

## What the fix broke

A second tester, also a model, found that remembering the limits from before a cut could charge $40 on a $20 budget (`ops_restore_charges_above_cut`). The cut was one that the restore had lost, and the operator made it again.
Bids from after it were then charged up to the backup's budget, late ones too. The books can't tell such a cut from a new one, nor a lost bid's age, so one of two promises must give way: timely wins are charged, or a budget holds.
We kept the budget. Only bids that the backup's own permits cover, which are certainly older than any lost cut, may pass it. `thoseThatMayHaveFollowedALostCutAreNotChargedAboveIt` failed first.

The same tester showed that the manual could not be followed (`ops_restore_raise_comes_too_late`): bidders forwarded their spools before a lost raise could be made again. It now starts them last.

## Why the rest stays open

We looked for a witness of which cut a lost bid had followed, by reading the code, and built none.

- **The bid's generation.** If it is still the backup's, no recall came between. But a cut that leaves room for the committed money recalls nothing, and `thoseThatMayHaveFollowedALostCutAreNotChargedAboveIt` is that very case. Making every cut recall would interrupt the bidding for each small cut of a live ledger.
- **The lost bids' stamps.** The newest shows which older ones had lapsed, but only once it has come, and notices come in any order.
- **A raise that the backup lacks.** No token carries a budget, so charging above the backup's would rest on nothing.
- **Keeping late wins from the money during the wait.** They would all be written off, even with most of the budget free. Now a timely one is only when the budget runs out, and the sum that is written off is about the same.
