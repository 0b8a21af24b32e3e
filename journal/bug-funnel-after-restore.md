# After a restore, the funnel blamed pacing

**Found by** an independent tester, which was a model, with `ops_funnel_after_restore`.

**Cause.** The fix of bug 10 holds a restored campaign's money for a window. The funnel did not know of that, and takes free money that is not granted for pacing's doing. So the person on call was sent to edit pacing.

**Fix.** The wait is one of the funnel's `problems`, as `restored`. **Test.** `DeliveryTest.theWaitAfterARestoreIsNamed`, which failed first. **Cost.** None.
