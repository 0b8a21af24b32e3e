# A notice that billed no impression was charged for all that were reserved

**Found by** an independent tester, which was a model, with `known_k4_zero_multiplier_charged_in_full`. A screen offered 40 impressions at a CPM of $2.50, and its notice said `qty=0`. The exchange billed nothing, and the campaign paid $0.10 with no flag.

**Cause.** `NoticeMultiplier` gave zero both for a stated zero and for no number, and no number means all that were reserved.

**Fix.** No number has a value of its own. A stated zero is treated as a price of zero is: the win costs nothing, is flagged `unpriced`, and counts for its whole bid against its budgets until a notice has both figures. So an exchange that fills unknown macros with 0 can't run up a bill without limit. A negative multiplier is no number, as a negative price is no price. That includes one which rounds to zero.

**The smallest fix was not enough.** Sending the notice as an unpriced win at no cost needs no change to the books, and passes the script. But `fee_cpm` was then charged for 40 impressions that nobody billed, and a second notice with only a price charged all 40 again, in either order. So from `ZERO_MULTIPLIERS` the notice says that its multiplier is zero, and the books keep that beside the win. The bid's token says whether its books know the value, since the bidder that takes a notice may not have heard the shard's format. Bids from before the upgrade get the smallest fix.

**Tests.** `MultiplierTest.aZeroMultiplierCostsNothingAndIsDoubtedUntilANoticeHasBothFigures` failed first in all four orders. `NoticeUrlsTest` had a row that required the bug, and has the spellings of zero now. The simulator's `MULTIPLIERS` and `FEES_MULTIPLIED` send such pairs, and two mutants remove the rule for each order.

**Cost.** No token or notice grows, but for a zero's own. A campaign whose exchange always says zero stops bidding when its bids have reached its budget, with nothing charged.
