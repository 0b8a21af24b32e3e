# A modifier by `blocked_countries` applies to a request that names no country

**Found by** an independent tester, a model.

**Promise.** A modifier that can't be judged, as when the request names no country, does not apply (P7).

**How it showed.** A campaign at $2 had a factor of 0.1 for everywhere but the USA. A request with no country got $0.20. With the modifier written as `countries`, it got $2. An earlier tester had seen this once. The script is `auction_modifier_applies_without_country`.

**Cause.** `Pricer.modified` uses `Audience.includes`, in which a value that is not stated passes a block list.

**Fix.** In a modifier, a block list of countries, categories or properties holds only if the request states one.

**Left as it was.** `blocked_segments` holds for a user with no segments, where privacy rules show them all. That is how a request says that the user is in none, and most users are.

**Test.** `PricingTest.aModifiersBlockListNeedsAStatedValue` in the auction module, which failed first for all three lists.

**Cost.** Such requests now get the higher price that the manual promised.
