# Settings turned a raise into a cut of 87%

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** Settings was open at a budget of $100. Another tab saved $900. Typing 120 in the first gave "Saved.". The bid, the total budget, and the budgets of orders and advertisers did the same.

**Cause.** The form sent only a fence. A fence refuses what loosens, and $120 over $900 is a cut. The campaign's own page already sent `if_daily_budget`, the only such condition.

**Fix.** A patch takes `if_total_budget` and `if_bid_cpm` too, a group's patch takes both budgets' conditions, and `none` expects no budget. The form sends one for each amount that it changes. The refusal names the other amount, and a further Save asks before it replaces that, so a double click can't.

**Not taken.** Reading again before the write leaves a race, and makes a cut wait for a read. Sending the version lets a stream of prices keep a cut out. Resending after a 412 is what the console promises never to do.

**Tests.** `ConsoleFormsTest.anAmountIsSavedOnlyOverTheOneThatWasShown` and `ConsoleFormsTest.aFirstTotalBudgetDoesNotOverwriteOneThatIsSetWhileItIsOnItsWay`, which failed first.

**Cost.** A cut from a stale form needs a second Save. During an upgrade an older node refuses the new conditions, and the form then says that the edit may not have been saved.
