# One campaign's modifiers hold a thread for 100 ms

**Found by** an independent tester, a model.

**How it showed.** A campaign had 100 creatives, 30 deals and 1,000 modifiers that named those deals. A request for them took 109 to 122 ms, and a third of another advertiser's answers were late. The script is `auction_modifiers_stall_bidder`.

**Cause.** `Pricer` walked all modifiers for each creative and each deal. The estimate of a campaign's cost counted one walk, and the clock was read only between campaigns.

**Fix.** Modifiers are judged once for a campaign, and each deal's price is worked out once. That alone leaves 1,000 matching modifiers times 1,000 deals, so the loops over creatives, deals and modifiers also count their `Work` as they go, and stop when the time is up. A match that was cut short never bids, as it may have missed a discount.

**Test.** `CostlyCampaignsTest.theClockIsWatchedWithinOneCampaign` failed first. `modifiersAreJudgedOnceForAllCreativesAndDeals` bounds the counted work. It passed before, when the repeated walks went uncounted, so there the script is the proof.

**Cost.** A subtraction and a comparison for each creative, deal and modifier, which was not timed. A campaign that alone takes over 2 ms now gets `too_costly`.
