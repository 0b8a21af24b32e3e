# Archived video campaigns take most of a live one's bids, on imps with two billing windows

**Found by** an independent tester, a model.

**Promise.** Each imp gets a bid from the dearest campaign that matches and has money, in a long window too (X16, W15).

**How it showed.** An exchange had the `index` profile, and sent 300 imps a second that took a banner or a video. Beside 2,000 archived video campaigns, one with ample money bid on 144 of 1,000. Six rounds on another fleet gave 158 to 189. On imps that took only a video it bid on all 1,000. It takes no fault. The script is `auction_archived_videos_starve_live_one`.

**Cause.** `Auctioneer.bid` takes its bitmap of funded slots from the request's shortest window, the banner's. `Reservations.noteRefusal` unmarks a refused campaign in the window of its bid, the video's. So the archived campaigns, which `FundedSlots.untried` marked, are tried again on every request, and use up the `MissAllowance`. Then only slots that are funded in the banner's window are looked at, and the live campaign is funded in the video's.

**Fix.** `BillingWindows` gives a request the union of its windows' bitmaps, and each format of an imp its own window's. The index passes over a campaign that has no format left, before it reads its rules. That also mends a request whose imps differ in `exp`.

**Rejected.** Unmarking an archived campaign in every window would not help one that is active and has spent only its long window's share. Skipping its creatives after the match would still cost thousands of matches a request.

**Tests.** `BillingWindowsTest.aCampaignIsAskedOnlyInAWindowWhereItMayHaveMoney` and `eachImpHasTheCampaignsOfItsOwnWindow`, which failed first.

**Cost.** A request with several windows unites their bitmaps, of 5 KB each for 40,000 campaigns. That was not timed.
