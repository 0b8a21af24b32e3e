# Charges above a bill's first known header are passed over

**Found by** an independent tester, a model.

**Promise.** `spend reconcile` exits 1 if anything differs. Only titles above the header are passed over (`docs/finance.md`).

**How it showed.** A bill was two joined files. The first had the header `Bid ID,cost`, and charged $500 for five bids that never won. The command exited 0, with "The bill has 5 bids for $0.01". 996f03a2 refuses the file at row 1. With `bid_id` in both headers, this build lists the five. The script is `admin_reconcile_drops_rows_above_header`.

**Cause.** `Bill.take` treats every row before the first with `bid_id` as a title, however many there are.

**Relatives.** Rows with no header above them are dropped too, as after a sort that moves the header. Bid ids begin with a digit, so they sort before it. A charge whose name reads as a total, such as `Total fees`, is dropped if it equals the rows above it.

**Fix.** A row above the first header is refused if any cell is an amount, also with a currency or between semicolons. Looking only in the column of `cost` would miss a first file with other columns.

**Left then.** `Total fees` that equals the rows above it was read as their total, until [a later fix](bug-small-false-answers.md).

**Tests.** Four cases of `BillTest.noMoneyIsPassedOver` failed first.

**Cost.** A title such as `Account,7` looks just like a charge, so it is refused, as at 996f03a2. `BillTest` had it as a title, and now has `Account,Acme 7`.
