# A blank name in one creative's `ext` spoils the whole answer

**Found by** an independent tester, a model.

**How it showed.** With `"ext": {"": 7}` the JSON answer lacked a brace, so the exchange could read no advertiser's bid. In protobuf the connection closed. The script is `auction_blank_ext_name_breaks_answer`.

**Cause.** `BidExt` knew that the object was open from its set of written names. A key leaves out spaces, blank text has none, and a set ignores that. Names that differed only in outer spaces or in the composition of an accent shared a key, so one was dropped.

**Fix.** `ExtMember.keyOf` keys a name by its exact bytes, for an exchange's `bid_ext` too. A blank name is sound JSON and may be stored already, so it is sent and not refused.

**A wrong guess.** I expected a deeply nested `ext` to pass the transcoder's 64 levels. A campaign's JSON stops at 16.

**Test.** `ExchangeRulesTest.anyNameInAnExtIsSentAsItIs`, whose four cases failed first.

**Cost.** None.
