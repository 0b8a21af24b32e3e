# A rejection that follows an approval is taken for a repeat

State: Fixed.

Found by an independent tester, a model.

**Promise.** E23: a rejected creative never bids at that exchange.

**How it showed.** In `admin_rejection_after_approval_dropped`, a file gives a rejected ad new markup, then says `approved`, and then `rejected`. The last import reports no change, and the ad makes 40 bids in 40 requests. b3ad4fd6 stores the rejection.

**Cause.** An approval now keeps the mark, so `Approvals.onSameAd` takes the last file for a repeat of the one that changed the ad.

**Relatives.** From reading, the same holds for a file that takes an approval back to `pending`.

**Fix.** It came with our fix of [repeated files](bug-repeated-file-lifts-rejection.md). A rejection of an approved ad is always stored, since it can't be told from the repeat and only stops bids. A file that equals the changing one and says `pending` still counts as its repeat, as the manual says.

**Tests.** `ApprovalsTest.theChangingFileUndoesNoLaterVerdict`, and the script, which failed first.

**Cost.** A true repeat of a changing file that said `rejected` stops an ad that was approved since.
