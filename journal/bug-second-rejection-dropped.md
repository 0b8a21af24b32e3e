# A second rejection gets 200 and is dropped, so the ad bids

**Found by** an independent tester, a model.

**Promise.** A creative that is `rejected` at an exchange never bids there (E23). `docs/campaigns.md` now says that the status that came along with a change counts only with `reset_by` or the version, which weakens that.

**How it showed.** A user read a campaign with a rejected ad, mended its markup and wrote it back. The ad was rightly pending. A patch then recorded the rejection of the new ad. It got 200, the ad stayed pending, and it made 20 bids in 20 requests. 996f03a2 stores the rejection and makes none. So does this build if the mending said `pending`. The script is `admin_second_rejection_dropped`.

**Cause.** `Approvals.onSameAd` passes over a carried `rejected` as it does a carried `approved`. 996f03a2 passed over only the repeat of the changing write.

**Relatives.** Before `ledger upgrade`, an edit of `secure` turns a rejected ad into a pending one under the very `crid` that was rejected, though the write says `rejected`.

**Suggested fix.** Pass over a rejection only if the write's digest is the mark's. Keep a rejection while the `crid` stays the same.

**State.** Open.
