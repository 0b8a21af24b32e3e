# A misshapen disclosure or list of excluded creatives is passed over

**Found by** an independent tester, a model.

**How it showed.** A required DSA disclosure got a bid with none if `regs` or its `ext` was in a list or a string. An excluded creative bid if the list was one string. An empty `billing_id` stopped bids. The scripts are `auction_misshapen_dsa_gets_bid` and `auction_untidy_imp_ext_lists`.

**Cause.** A doubt in `regs` only hid the user's segments. The two lists had readers of their own, without the older lists' rules.

**Fix.** A `regs` or `regs.ext` that hides an object gets the no-bid `disclosure`. An excluded creative that may be several ids, or an object with no id, stops the imp. An empty billing id is absent.

**The same kind.** A hidden object was known only by its first character, in any `ext`, so a space or a `null` before it hid it again. Now any brace with a later colon counts, which spares an unfilled macro. A `bseat` of `"[\"77\"]"` had no comma, and blocked nothing.
`dsarequired` of -1 or 1.5 required nothing, and a billing id of 455.5 was 456. `Values.natural` doubts those.

**Rejected.** Refusing any `regs` that is no object. `"regs": "strict"` can hide nothing, and gets contextual bids.

**Test.** Fifteen cases of `ExchangeRulesTest` failed first.

**Cost.** Such requests lose their bids.
