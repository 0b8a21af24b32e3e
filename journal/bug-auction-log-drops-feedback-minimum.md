# The auction log drops the least winning bid in feedback

**Found by** an independent tester, a model.

**How it showed.** A loss with `minimum_bid_to_win: 2.5` had no `min_to_win_cpm`, so at Google the manual's model saw only wins. The script is `auction_log_drops_feedback_minimum`.

**Cause.** `FeedbackReader` skipped the field.

**Fix.** It is kept with its loss, and converted by the same code as a loss notice's.

**The same kind.** A notice's `.5` and `%202.5` were dropped, and `1e30` was logged as a number too wide for the manual's view. The first two are now read, and anything over $1 M is left out.

**Test.** The system's `AuctionLogTest`.

**Cost.** None.
