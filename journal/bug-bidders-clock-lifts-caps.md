# One bidder's wrong clock lifts caps at all of them

**Found by** an independent tester, which was a model, with `users_bidder_clock_lifts_caps`.

**How it showed.** Under a cap of one in five minutes, a bidder ten minutes ahead bid again at once. After a win at one ten minutes behind, so did a bidder whose clock was right.

**Cause.** Bidders' clocks dated the wins, and judged their age.

**Fix.** A seal carries the books' time, and caps are judged by that. It can only lag, so a cap can only last longer. `ClockCorrection` also works out the clock's error from the seals, and that corrects the time of each capped bid and of its notice.
It believes the highest reading of the last 15 to 30 s, since the books' time is behind for a moment after an outage.

Dating wins in the ledger would have needed a new field in each row, and would count a spooled win from its commit. It would also have left erasures to be compared with bidders' clocks.

**Tests.** `ProfileRulesTest.winsHaveTheirAgeByTheLedgersTime` and `ClockCorrectionTest`.

**Cost.** Eight bytes in a seal, which an older bidder passes over. A cap ends later by the seal's age, and by up to the second in which the books' time moves.

**Left open.** For up to 30 s after a bidder's clock leaps ahead, its wins are dated ahead. They then cap their users for longer, and a rebuild brings them back after an erasure that came before that date.
