# The console's advice made a bid of $2.125 one of $2,125

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** The bid `2.125` was refused with "Type 2125 for thousands". A new campaign then took that with no question.

**Cause.** Bids shared the budgets' field, where `1.500` may well be fifteen hundred.

**Fix.** Bids have a field of their own. As in an import, its point never marks thousands.

**Tests.** `ConsoleFormsTest.aBidMayHaveThreeDecimals`, which failed first.

**Cost.** None.
