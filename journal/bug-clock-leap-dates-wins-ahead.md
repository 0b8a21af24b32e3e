# A bidder dates its wins ahead for 30 s after its clock leaps

**Found by** reading.

**Cause.** `ClockCorrection` believes the books' highest lead of the last 15 to 30 s, since a seal can only lag. It took that lead over the wall clock, so the old lead outranked the true one after a leap ahead.

**Fix.** The lead is taken over the monotonic clock, and turned into a correction at each new seal.

**Test.** `ClockCorrectionTest.aLeapAheadIsCorrectedAtOnce`, which failed before.

**Cost.** None. Wins between the leap and the next seal, a few tenths of a second, are still dated ahead, and [the books now bound those](erasures-and-dates.md#wins-that-are-dated-ahead).
