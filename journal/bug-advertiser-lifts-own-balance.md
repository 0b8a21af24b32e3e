# An advertiser's own token lifted its balance

**Found by** an independent tester, which was a model and followed the manual.

**How it showed.** With a prepaid balance of $0.01, the advertiser's token removed `total_budget`, and $0.062 was charged. It also ended the platform's pause.

**Cause.** A limited token could write its advertiser's record as it writes an order.

**Fix.** `CreditLimit` gives 403 if such a token would create the record, loosen its status, budgets or caps, or change the zone of a daily budget, which could open a day early. A cap is kept if some new one allows no more impressions in no shorter a time.

A check at the node is not enough. A cut from $100 to $60 is a raise if the platform has just set $50. So the write goes under the empty fence, with which the books already refuse all that loosens, and a refusal has it judged again. That fence refuses any change of the caps, so a write that changes them names its version. Neither needs a new format, and a bare cut or pause still gets through any stream.

**Tests.** `AdvertiserTokensTest` lands the platform's write just before each commit, and `RacingWritesPropertyTest` failed on this first. The script is `user_advertiser_lifts_own_balance`.

**Cost.** The token can't undo its own cut, since the record does not say who set a limit.
