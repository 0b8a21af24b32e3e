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
