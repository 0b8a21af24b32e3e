# A credit was text in the spend report's CSV

**Found by** an independent tester, which was a model, with `money_credit_is_text_in_csv`.

**How it showed.** A negative `charged` came out as `'-0.0015`. A parser fails on that, and a spreadsheet's sum leaves the credit out.

**Cause.** The fix of bug 8 made a day's spend able to be negative. The report wrote its amounts as text, which gets an apostrophe wherever it could start a formula. The win log, which already had negative amounts, did not.

**Fix.** Every amount of a table is written as money. **Test.** `SumTest`, which failed first. **Cost.** None.
