# A second rejection gets 200 and is dropped, so the ad bids

**Found by** an independent tester, a model.

**Promise.** A creative that is `rejected` at an exchange never bids there (E23). `docs/campaigns.md` had come to say that the status that came along with a change counts only with `reset_by` or the version, which weakened that.

**How it showed.** A user read a campaign with a rejected ad, mended its markup and wrote it back. The ad was rightly pending. A patch then recorded the rejection of the new ad. It got 200, the ad stayed pending, and it made 20 bids in 20 requests. 996f03a2 stores the rejection and makes none. So does this build if the mending said `pending`. The script is `admin_second_rejection_dropped`.

**Cause.** `Approvals.onSameAd` passed over a carried `rejected` as it did a carried `approved`. 996f03a2 passed over only the repeat of the changing write.

**Relatives.** Before `ledger upgrade`, an edit of `secure` turns a rejected ad into a pending one under the very `crid` that was rejected, though the write says `rejected`.

**Fix.** Only a carried approval needs the mark or the version. A rejection is stored from every write but the one that changes the ad and its repeat, as at 996f03a2, and an edit that keeps the `crid` keeps a rejection. The manual's weaker sentence is gone.

**Still so.** A rejection with the same fields, creatives and version as the changing write can't be told from its retry, which must change nothing. It needs the mark or the version, as at 996f03a2.

**Tests.** `ApprovalsTest.theRejectionOfAMendedAdIsStored` and `aRejectionLastsAsLongAsItsCrid` failed first. So did `theCaseOfAMimeTypeMakesNoNewAd`: the tester saw that `image/PNG` to `image/png` reset approvals, and `Crid.delivery` now folds the case.

**Cost.** A file that carried an old rejection along, and is sent again with other edits, rejects the new ad. That loses bids, and shows no wrong ad.

## Later: the rejection that equals the changing write

It still got 200, and was dropped. The same bytes can be a repeat, which the interface says leaves the ad `pending`, or a verdict, which must stop it.

| Option | Verdict |
|---|---|
| Always store it | It only costs bids, but a retry would then reject the new ad, against the interface. With the old version in it, the retry would get 412 |
| Always answer 409 | The digest leaves amounts and the status out, so a `PUT` that pauses would be refused |
| Take a fresh key or fence for a sign of a new write | Each run of `campaigns import` has both, also when it is a repeat |
| **Store it if the write changes anything else, and otherwise answer 409** | Chosen. A repeat under its key or with the old version is known for one, and succeeds |

**Cost.** A file that mends a rejected ad, still says `rejected`, and is sent again with no key or version is now refused until that cell is mended. Its error names the row and both ways out.

**Tests.** `ApprovalsTest.aRejectionThatMayBeTheChangingWritesRepeatIsRefusedAndNotDropped` and `oneThatComesWithAnotherChangeIsNoRepeat`.
