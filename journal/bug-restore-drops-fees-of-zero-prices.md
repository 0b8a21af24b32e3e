# After a restore, wins at a price of zero lost their fees for good

**Found by** an independent tester, which was a model, with `ops_settle_drops_fees_of_zero_prices`. A restore lost a raise of the budget. Of 80 wins at a price of zero, 67 found no money for their `fee_cpm`. `ledger settle` listed no day, and stating the true budget charged nothing.

**Cause.** A write-off is of media alone, and both the day's wait for a statement and the choice of wins to charge went by the write-off. A win whose whole gross is fees has none.

**Fix.** From `RESTORED_FEES`, a day also sums the unpaid fees of such wins, and awaits its statement while there are any. A settlement charges every win that is not paid in full.

**Rejected.** Showing those fees as written off would need no new state. But `written_off` is what the exchange bills and nobody pays, and reconciliation relies on that. So such a day is listed with a `written_off_restore` of zero.

**Test.** `OpenBidsAtRestoreTest.aDayThatLacksOnlyFeesAwaitsItsStatementToo` failed first.

**Cost.** One number for each day that awaits a statement.
