# The repeat of a file that changed an ad lifts its rejection

State: Fixed.

Found by an independent tester, a model.

**Promise.** E23: a rejected creative never bids at that exchange. docs/campaigns.md: a repeat of the changing write "changes no status", and sending the file again "lifts no rejection".

**How it showed.** In `admin_repeated_file_lifts_rejection`, a file changes two ads. It calls one `pending`, and lists no exchange for the other. Both are then recorded as rejected, and stop bidding. After `campaigns import` of the same file, each makes 40 bids in 40 requests.

**Cause.** `Approvals.onSameAd` knows a repeat only if it asks for another status than `pending`, and a pending ad bids wherever no approval is required. `Approvals.creativeAfter` keeps an exchange that the write leaves out only if it may have carried an approval, so it drops a rejection.

**Relatives.** An approval clears the mark, so the repeat then sets whatever it carries. A file that says `pending` or `rejected` undoes the approval. One that says `approved` approves an ad that was approved and later rejected, which [an earlier entry](bug-changed-ad-stays-approved.md) admits and the manual denies.

**What held.** A file that carried `approved` lifts no rejection that directly follows the change.

**Fix.** A mark can't know the repeat of a file that listed no exchange, as nothing holds the mark. So the rule is wider: a write that leaves a rejection out, or calls it pending, ends it only if it names the current version. That also covers the file that created the campaign. An approval now keeps the mark, and a repeat changes no status, whichever it carries.

**Tests.** `ApprovalsTest.theChangingFileUndoesNoLaterVerdict` and `aRejectionIsDroppedOnlyByOneWhoHasReadIt` failed first. One older test now expects the mark on an approved ad.

**Cost.** A program that resubmits a rejected ad unchanged must name the version. Approved ads show `reset_by`.
