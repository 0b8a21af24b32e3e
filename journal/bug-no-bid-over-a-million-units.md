# A campaign whose price is over a million units does not bid

**Found by** an independent tester, a model.

**How it showed.** At an exchange in dong, a CPM of $39 bid and one of $45 did not. The funnel showed no cause.

**Cause.** A notice can state a million units at most, so `Conversion.canBid` refused more, and the campaign did not match.

**Fix.** `bid_cpm` is only the most that a campaign bids, so it now bids a million units.

**Not done.** Raising that limit. A released bidder takes a higher price for unreadable, and would charge its win at the bid. So a floor or an agreed price above it still gets no bid.

**Test.** `CurrencyTest.aPriceOfOverAMillionUnitsBidsAMillion` in the auction module, which failed first.

**Cost.** None.
