# A changed or rejected ad became approved, and bid

**Found by** an independent tester, a model, with `admin_changed_ad_stays_approved`. The journal had admitted the part about `crid`.

**How it showed.** A file changed an approved ad, which left it pending. The same file with a `total_budget` added, with another ad's weight changed, after the exchange's rejection, or with the creative renamed, approved it. The unreviewed markup went out in 20 of 20 bids. And an edit of `mimes`, `bitrate`, `linear`, `secure` or `banner_type` kept both the `crid` and the approvals.

**Cause.** `Approvals` knew a repeat only by a digest of the whole write, dropped that digest at a rejection, took a new creative id for an unchanged ad, and passed over a write that listed no exchanges. `Crid` left those five fields out.

**Fix.** The mark in `reset_by` now also says which status came along with the change. From format 8, a carried approval counts again only from a write that has the mark or names the current version. The mark lasts through a rejection, and through a write that leaves the exchange out. A creative that is added to a stored campaign as `approved` is reset too.

An edit of one of the five fields resets the approvals, and from format 8 sets `full_crid` on that creative, whose `crid` then covers them. Every stored ad keeps its `crid` until such an edit. The flag is exported, so another fleet computes the same `crid`.

**Rejected.** Asking every approval for the mark would break a file that says `pending` with the new ad and `approved` after the verdict. Digesting the five fields for all ads would send every stored ad back into review. A count of edits in place of the flag would give two racing edits one `crid`. A new kind of digest would let a repeat approve at a node of 0.3.0-beta.2.

**Still so.** On an ad that has not changed since its last approval, `status` is a field like any other: a write that says `approved` replaces a rejection, unless its version is stale.

**Tests.** `ApprovalsTest`: `noVariantOfTheChangingWriteApproves`, `theOldApprovalLiftsNoRejectionOfTheNewAd` and `anEditOfHowAnAdIsDeliveredMakesANewAd` failed first.

**Cost.** One stored field in format 8; before the upgrade such an edit resets approvals but keeps the `crid`. A program that carried `approved` along with a change must read before it approves. A write that changes targeting or creatives unpacks both versions once more, which was not timed.
