# Money beyond an order's budget was called written off

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** A campaign of $500 a day under an order of $100 showed "Written off, or held for another day $434.66".

**Cause.** That line is whatever the others leave unexplained, and the page knew only the campaign's own total budget.

**Fix.** `/money` gives `own_free`, which is what would be free but for its groups. The difference from `free` has a line that names the order or advertiser. The funnel's `binding_budget` alone would not do, since it covers all shards and leaves leases in.

**Tests.** `ConsoleStatesTest.whatAnOrderDoesNotAllowIsNotCalledWrittenOff`, which failed first.

**Cost.** None.
