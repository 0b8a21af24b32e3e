# One mistyped protobuf field hides a DSA requirement

State: Fixed. [A later fix](bug-small-false-answers.md) took what is left below.

Found by an independent tester, a model. It is a regression of 224a7079, as b3ad4fd6 passes.

**Promise.** E10: a restriction that can't be judged gets no bid. E12: protobuf gets the decision of its JSON. E16: a field that we read with the wrong type gets 400.

**How it showed.** In `auction_protobuf_bad_field_hides_dsa`, field 201 of `Regs` has `dsarequired: 3`, and `gpc` as a number. An ad with no disclosure bid on 20 of 20 requests. The same JSON gets 204, and the same bytes in field 99 get 400. A mistyped `dsarequired` gets a bid too.

**Cause.** `Tree.canRead` takes any fault for foreign data, and replaces the whole extension with a number. A misshapen `regs.ext` forbids personal data, but requires no disclosure.

**Relatives.** Opt-outs in 201 and 202 hold, as do a floor and Google's excluded creatives beside a foreign 208.

**Fix.** A value with a `dsa` message is never taken for foreign, so a fault in it gets 400. A readable 201 no longer merges into an unreadable one before it. `aFaultInAnEarlierExtensionHidesNoRequiredDisclosure` failed first.

**Left open,** by reading. `Tree.holdsDsa` gives up at bytes that it can't parse, so a `dsa` behind them is not seen, and the request gets a bid.

**Cost.** An unreadable foreign 201 with text or a message in its field 4 gets 400.
