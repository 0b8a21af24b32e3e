# `ledger settle` with no file charges a write-off that was accepted under an order's stated budget

**Found by** an independent tester, a model.

**The promise.** A day's wins are charged within the budget that the operator states, what is left is accepted as written off, and the command is safe to repeat. A charge can't be taken back (`docs/ledger.md`).

**How it showed.** `ops_settle_charges_accepted_write_off.py` repeats it. After a restore, $10 of $20 was written off under an order's total budget. The order was raised to $100 for new bids. The operator stated $13, so $13 was charged and the day was listed as `settled`. `ledger settle` with no file, which is also the only way to list the days, then charged $20. With the same budget on the campaign it stayed at $13.

**Cause.** A campaign's statement is kept in `Unsettled`, and a group's is not. `SettleRoute` offers the wins of `CLOSED` days again, and `RestoreWriteOffs.charge` does not look at the stage, so the group's budget in force applies. The manual says that a group's line holds for one command, but not that a settled day is charged again.

**Relatives.** From the code, a run with a file about other campaigns does the same, until the day is final.

**Fix.** `SettleRoute` offers no win of a settled day, unless the file changes its budget, or states a total or a budget of one of its groups. The tester proposed that the books charge nothing on a closed day. But the command's own listing has settled days too, and given back as a file it would have opened them again.

**Tests.** `GroupSettlementTest.anAcceptedWriteOffStaysUntilMoreIsStated` failed first.

**Cost.** A raise alone no longer charges a settled day. No format changes.
