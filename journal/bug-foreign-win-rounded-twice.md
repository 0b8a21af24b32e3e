# A foreign win cost a nano-dollar too much

**Found by** the authors, as a known issue. An independent tester, which was a model, wrote `record_foreign_win_rounded_twice`, in which 53 of 200 wins in euros cost too much. It also saw one at the bid, with a multiplier of 7.

**Cause.** A win cost its share of the reservation, which was already rounded up. A bill with a multiplier was also rounded up in its own currency before it was converted. The simulator and the played exchange missed both, since they checked the product's formula and not the promise.

**Fix.** A foreign token carries its rate. Price, multiplier and rate are multiplied exactly and rounded once, in `Conversion.costNanos`, for the reservation and the win alike. So a win passes the one only if its price passes the bid. The simulator and the played exchange now work from the rate.

**What nearly went wrong.** The first version of this fix took a token with no rate for one in dollars. The open foreign bids of 0.3.0-beta.2 have no rate, so during an upgrade a win of 300 yen would have cost $300, up to its bid. Those tokens keep the old formula, and a test holds them to it.

**Tests.** `NoticeUrlsTest.aForeignWinCostsItsBillTimesItsRateRoundedUpOnce` failed before the fix. The `RATES` scenario has two more mutants.

**Cost.** About 6 bytes in a foreign token. An older bidder passes over them.
