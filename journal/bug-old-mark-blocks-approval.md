# A file can't approve an ad that was changed at the last release

**Found by** an independent tester, a model.

**Promise.** Only the status that came along with an ad's change needs `reset_by` or the version (`docs/campaigns.md`). So a file may say `pending` with the new ad, and `approved` after the verdict.

**How it showed.** At 996f03a2, a file changed an ad and said `pending`. The ledger then ran this build. The file with `approved` got 200 and counted as unchanged, and the ad stayed pending, before and after `ledger upgrade`. Either release alone approves it. The script is `admin_old_mark_blocks_approval`.

**Cause.** 996f03a2 writes a bare digest into `reset_by`, whatever status came along. `Approvals.carried` reads a bare digest as a carried `approved`.

**Relatives.** It affects each changed ad that is in review during the upgrade. A write that has the mark or the version still approves.

**Fix.** From format 8, the mark of a carried approval ends in `-approved`. A bare mark keeps out only the repeat, as at 996f03a2. Before the upgrade this build writes bare marks too, as an old node knows a repeat by nothing else.

**Rejected.** Trying the digest with the status set to `pending` would know only the very same file, and not one with other edits or verdicts.

**Tests.** `ApprovalsTest.aMarkOfTheLastReleaseKeepsOutOnlyTheRepeat` failed first.

**Cost.** For an ad that was changed before `ledger upgrade`, an edited copy of the changing file still approves it ([the original bug](bug-changed-ad-stays-approved.md)).

**Later.** Both guesses about a bare mark gave a wrong answer in silence: one dropped a verdict, and the other approved an unreviewed ad. So an approval over a bare mark now gets 409, unless it has the mark or the version, or is the changing write's repeat. A row of a file gets 400, like its other faults. `ApprovalsTest.aMarkFromBeforeFormat8TakesAnApprovalOnlyFromOneWhoHasReadIt` shows it, and the script now expects the refusal and then approves with the version.
