# A file can't approve an ad that was changed at the last release

**Found by** an independent tester, a model.

**Promise.** Only the status that came along with an ad's change needs `reset_by` or the version (`docs/campaigns.md`). So a file may say `pending` with the new ad, and `approved` after the verdict.

**How it showed.** At 996f03a2, a file changed an ad and said `pending`. The ledger then ran this build. The file with `approved` got 200 and counted as unchanged, and the ad stayed pending, before and after `ledger upgrade`. Either release alone approves it. The script is `admin_old_mark_blocks_approval`.

**Cause.** 996f03a2 writes a bare digest into `reset_by`, whatever status came along. `Approvals.carried` reads a bare digest as a carried `approved`.

**Relatives.** It affects each changed ad that is in review during the upgrade. A write that has the mark or the version still approves.

**Suggested fix.** Work out the write's digest with that status set to `pending`. If that is the stored mark, the change carried no approval. Or give new marks of approvals a suffix from format 8, and judge a bare mark by the old rule. Otherwise say in the changelog that such ads need a read before their approval.

**State.** Open.
