# A silent store stops campaigns that do not need it

**Found by** an independent tester, a model.

**Promise.** While a user store is silent, stale or being rebuilt, campaigns that need it don't bid, and the others do (R37, U22).

**How it showed.** Many capped campaigns and one cheaper campaign with no cap matched a site. With the store up, 195 to 197 of 200 requests got a bid. After the profiles node was killed, the uncapped campaign bid on none of 200 beside 6,000 or 12,000 capped ones, and on 124 beside 3,000. With the capped ones on another site it bid on all 200. The script is `users_silent_store_stops_other_campaigns`.

**Cause.** `Auctioneer.auction` judges `ProfileRules` only after each campaign has been matched in full. With no profile, every dearer capped campaign is matched and passed over, until the request's 2 ms are used up. It then counts as `too_costly`, and has held its thread for those 2 ms.

**Relatives.** A request with no usable id takes the same path with a healthy store. Such a campaign never reaches `reserve`, which is where an unfunded one leaves the bitmap. So 15,000 archived capped campaigns left none of 900 such requests a bid at an exchange with the `index` profile, whose window started with every slot marked. From reading, a user who has filled the cap of a large advertiser costs as much.

**Fix.** Each reason for such a refusal is now an exclusion key: no store, no id, a blocked audience, or a cap. After a refusal, `Sieve` takes out all the campaigns that share its key, for the rest of the request.

**Test.** `ProfileRulesTest.thousandsThatAreRefusedForOneReasonLeaveTimeForTheRest`, which got `TOO_COSTLY` before.

**Cost.** A few more keys in the index. Campaigns that tie at the first refused one's price are still listed one by one, though not matched.
