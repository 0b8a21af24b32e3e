# `spend reconcile` calls charged wins `not_logged` once they have expired

**Found by** an independent tester, a model.

**Promise.** In checking an invoice, a range whose wins may have expired is refused, and never gives a short total (F8). The manual says that of `spend --time-zone`. Of `reconcile` it says that it lists the wins that one side lacks (F10).

**How it showed.** Twenty of 21 charged wins passed `win_retention`. A correct bill for $21 was reconciled with `--from` their date. The command listed 20 as `not_logged`, and gave the win log's total as $1 with no warning, in both of two runs. With the retention at 35 days it found no difference. Under that default, a month's bill that is checked after the 4th of the next can meet this. The script is `admin_reconcile_denies_expired_wins`.

**Cause.** `ReconcileCommand` reads `/v1/wins`, whose `WinFilter` serves whatever is left of a range. Only `ZonedSpend` checks the retention.

**Relatives.** From reading, any download of `/v1/wins` by `from` or `day` is short in the same way.

**Fix.** `/v1/wins` gives 410 for a `from` or `day` that begins before [the log's real expiry](bug-raised-retention-shortens-invoice.md), so the command fails with that message. A download with a cursor is judged by the cursor alone, so a program that polls with an old `from` goes on.

**Tests.** `InvoiceTest.aRangeOfWinsThatHasBegunToExpireIsRefused` failed first.

**Cost.** A program that gave an early `from` to mean all kept wins must leave it out.
