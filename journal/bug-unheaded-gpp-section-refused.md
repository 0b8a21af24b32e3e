# A Maryland GPP string that opts out of nothing is refused

**Found by** an independent tester, a model, which could not tell whether the string or the bidder was wrong.

**How it showed.** `DBABEYA~BhWg.QA` got no bid for a segment.

**Cause.** The specifications of sections 24 to 27 require a header part, and this string has none, so by the letter the bidder was right.
But the IAB's own JavaScript encoder, `iabgpp-es` 3.2.0, writes none for any of the four states. Every user of a consent platform built on it looked opted out.

**Fix.** `UsSections` reads both forms. A header starts with the section's id, and a bare core with the MSPA's version, which is 0 by the specification and 1 from that encoder.
A bare core must be exactly four characters long, so that a string in an older state's layout is not misread as consent.

**Test.** `NewerGppTest` tries each state's cases in both forms. Those that allow segments failed before.

**Cost.** None.
