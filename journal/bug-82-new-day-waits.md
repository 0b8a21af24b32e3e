# Bug 82: a campaign that had spent its day waited 5 s for the next

**Found by** an independent tester, which was a model, with `money_new_day_waits`.

**How it showed.** An `asap` campaign that had spent its budget made its first bid 5.2 s after midnight.

**Cause.** Midnight recalls no money, so for as long as a permit under the old listing can run, a grant could be bid on either day and needs room in both. The old day had none.

**Fix.** If less than one bid is free in the old day and less than one is leased, the turn starts a new generation. Its money can only be bid under the new day's listing, so it needs no room in the old day.
Bids that were open stay held on both days as before.

**Rejected.** Recalling whenever the old day has nothing free would take money from bidders that are using it, and make a gap at midnight where there was none.

**Tests.** `MidnightTest.aCampaignThatSpentTheOldDayGetsTheNewOnesMoneyAtOnce`, which failed first.

**Cost.** Format 6.

**The rest.** A campaign that crossed midnight with a few bids' worth, and used them at once, still waited out the 5 s. The pacer now recalls its money as soon as a request is waiting and only the old day is in the way, and any recall frees the new generation of the old day.
So a campaign that lacks nothing has no gap. `DeliveryTest.aCampaignThatCrossesMidnightWithAFewBidsGetsTheNewDayAtOnce` failed first, with 7 bids in 2 s. What such a recall brings back stays held on the old day until its last window ends.
