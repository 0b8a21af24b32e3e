# 1,400 wins shut a device out of every capped campaign

**Found by** an independent tester, a model, with `users_busy_screen_loses_profile`.

**How it showed.** A screen under three caps of 1,000 in 10 s won 1,400 times. It then got no capped bid from any advertiser.

**Cause.** A profile was cut off at 4,096 entries, and one of that length passed no rule. From reading, the cut also took the user's oldest lists, so a block was gone once the wins had expired.

**Fix.** `Changes.shortened` drops the oldest wins of whichever key has most, and sets a bit in the oldest that it keeps. A cap that reaches back to such a win counts as full. Every other cap is judged exactly, and no list is dropped.
A higher limit was the other way, but each look-up carries the whole profile within 3 ms.

**Tests.** `ChangesTest.aFullProfileDropsOnlyTheOldestWinsOfItsBusiestKeyAndSaysSo` and `ProfileRulesTest.droppedWinsHoldBackOnlyTheCapsThatCouldCountThem`. They need the new bit, so the script is what fails on the old code.

**Cost.** The bit is the highest of a win's hours, which no cap reaches. A bidder of the last release counts such a win as one. A user with 4,096 different lists, campaigns and groups still passes no rule.
