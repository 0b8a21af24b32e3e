# A bill's footer hid a fee, and a model's export could not be imported

**Found by** an independent tester, which was a model, on real processes. The first three came with [the one reader of files](bug-files-read-in-four-ways.md).

| How it showed | Cause | Fix |
|---|---|---|
| `spend reconcile` exited 0 on bills that ended in `Service fee: 500`, `Surcharge: 20%` or `Service fee,approx. 500`. The build before refused them | A footer was judged as a title is, by a list of the ways to spell money | A footer may have only numbers that are known to be no money: dates, times, a copyright's years, a page and a count of rows |
| A joined bill was refused at a second header with `impression_timestamp` where the first had `bid_id` | Any long word was taken for a bid's id | It must have a digit too |
| A model with the deal `="2027.0"` was exported without the mark, and that export got 400. So would one that an earlier release had stored | Only the reader knew of marks | The CSV export marks each key that needs it |
| A bill whose `currency` column said `Euro` agreed with wins in dollars | Only codes and signs were looked at | English names are too |

**Tests.** `BillTest` and `ModelsTest`, in which 13 cases failed first.

**What we weighed.** An export could write `="2027.0"` bare, but no exported cell may run as a formula. So it has the usual guard, `'="2027.0"`, which a model's reader now takes for the mark.

**Cost.** A footer with an address or a telephone number is refused, as it was in 0.3.0-beta.3. An export checks each key for damage, which was not timed at a million rows.

**Still so.** Titles keep the looser rule, since they often hold the number of an invoice or an account, and such bills have always been read. So `Service fee: 500` and `Currency,EUR` are passed over above the header.
