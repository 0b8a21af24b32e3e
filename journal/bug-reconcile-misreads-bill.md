# `spend reconcile` listed false differences for an ordinary bill

**Found by** an independent tester, a model, with `admin_reconcile_misreads_bill`.

**How it showed.** A last row `Total,0.008` was listed as `not_logged`, and doubled the bill's sum. A byte order mark in the middle of two joined files made one win both `not_billed` and `not_logged`. A title row was refused.

**Cause.** `Bill` took any text for a bid's id, and the first row for the header.

**Fix.** It takes marks and no-break spaces off cells, passes over titles, and follows a repeated header. A total, known by its label or as a last row with no id, must equal the sum of its section or of all bids. Otherwise the file is refused by that row, since passing over it would hide money that is billed for no bid.

**Tests.** `BillTest` failed first.

**Cost.** A total that the exchange has rounded must be left out. A label in a language that `Bill.TOTAL` lacks is still listed as a bid.
